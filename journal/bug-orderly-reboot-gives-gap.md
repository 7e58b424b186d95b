# An orderly reboot gave an unproved gap

**Status:** Partly fixed. The gap remains, unlike in 0.6.0, if a writer is killed over a second after the publisher has stopped: with a publisher outside its unit, or an application that only the
final kill ends. `--accept-reboots-before` ends it. `test_reboot_has_no_gap_if_the_writer_outlives_the_publisher` is the expected failure. No test shuts down the real unit.

**Found by:** a model tester of this fix, before its release.

**Symptom:** The publisher stopped first, and the application ended seconds later without a close. The whole downtime
had a gap.

**Cause:** That leaves the files of an unobserved rollback.

**Fix:** The unit stops after the applications, and the publisher updates once more at its signal. A writer whose process calls `exit` records that, and does not count as unclosed.
See [the host's completeness](host-completeness.md).

A killed writer leaves [the bytes of a snapshot](stream-rollback.md#what-remains). Excusing it after an orderly stop of the publisher would hide the rollback to a snapshot that was taken for maintenance.

**Test:** `WriterIsUnclosedUnlessItsProcessHasExitedAfterItsLastEvent`, `WriterThatWasSeenToEndBeforeARebootIsNotUnclosed`, and the unit's order in `test_systemd.py`.
