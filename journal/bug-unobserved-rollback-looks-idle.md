# A rollback that no merger observed looks like idle time (fixed for a reboot)

- **Found by** the project's own tests of 0.6.0, which asserted it as a limit, and repeated by a model tester.
- **Shows as** complete slices without the lost events, also when the publisher restarts over 32 times before a merger reads it.
- **Cause.** A listing was accepted unless it contradicted an observation.
- **Fix.** It must prove its descent, and an unobserved reboot has a gap: [stream-rollback](stream-rollback.md#a-rollback-that-no-merger-observed).
  The listing also says whether its publisher has stopped, so a snapshot of a running host needs no open writer.
- **Cost.** An unobserved power loss of a host without writers now has that gap too.
- **Still open** without a reboot, or for a snapshot of a host that was shut down: [the two worlds](stream-rollback.md#what-remains). `test_unobserved_rollback_without_a_reboot_has_a_gap` is an expected failure.
- **Test.** `test_stream_reboot.py`, `UnobservedRebootTest` and `MergerThatMissesAllListedRunsRefusesTheSource`.
