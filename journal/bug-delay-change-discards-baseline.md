# A one-way delay change after a reboot discarded the saved baseline

- **Found by** the second model tester of the core, on the real daemon with default settings.
- **Showed as** a baseline of 12 to 74 s that was 15 to 21 ppm wrong, in place of the saved one, when a queue or a detour changed in the first seconds of a boot.
- **Cause.** The new boot's fit counted as a contradiction beyond 3 ppm plus its error. That error treated the paths as independent, although a shared delay moves them all alike.
- **Fix.** More than f paths must each exclude the saved slope by their own error, on the same side. The check for a clock that follows a queue already had this rule, and now shares its code.
- **Cost.** A new counter frequency replaces the baseline somewhat later: each path's error, and not their combined one, must be below the change.
- **Test.** `KeepsTheBaselineWhenOneDirectionChangesAfterAReboot` in `tests/point/restart_test.cpp`.
