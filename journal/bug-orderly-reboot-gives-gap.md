# An orderly reboot gave an unproved gap

**Status:** Partly fixed. The gap remains, unlike in 0.6.0, if a writer outlives the publisher by over a second: with a publisher outside its unit, or an application that only the
final kill ends. `--accept-reboots-before` ends it. `test_reboot_has_no_gap_if_the_writer_outlives_the_publisher` is the expected failure. No test shuts down the real unit.

**Found by:** a model tester of this fix, before its release.

**Symptom:** The publisher stopped first, and the application ended seconds later without a close. The whole downtime
had a gap.

**Cause:** That leaves the files of an unobserved rollback.

**Fix:** The unit stops after the applications, and the publisher updates once more at its signal.
See [the host's completeness](host-completeness.md).

**Test:** `WriterThatWasSeenToEndBeforeARebootIsNotUnclosed`, and the unit's order in `test_systemd.py`.
