# A capture that changes from TAI to system time gets wrong intervals (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** intervals that are 37 s late for the TAI packets, and exit code 0 from `merge` and `restamp`. The change must follow an idle time of over 1.1 s.
- **Cause.** `MixedClockDetector` counts a reversal of under 35.9 s only if a jump ahead precedes it.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_capture_that_leaves_tai_after_an_idle_time_gets_no_wrong_interval` in `tests/system/test_open_capture_bugs.py`.
