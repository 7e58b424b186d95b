# An orderly reboot gave an unproved gap

**Found by:** a model tester of this fix, before its release.

**Symptom:** The publisher stopped first, and the application ended seconds later without a close. The whole downtime
had a gap.

**Cause:** That leaves the files of an unobserved rollback.

**Fix:** The unit stops after the applications, and the publisher updates once more at its signal.
See [the host's completeness](host-completeness.md).

**Test:** `WriterThatWasSeenToEndBeforeARebootIsNotUnclosed`, and the unit's order in `test_systemd.py`.
