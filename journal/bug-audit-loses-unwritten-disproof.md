# The audit passed wrong answers when their disproof was never written

**Found by:** the model tester of the history and the audit.

**Symptom:** The host disproved six false declarations while its disk was read-only. The operator removed them and
rebooted. Answers that had missed true time by 320 us were `proved`.

**Cause:** The only record of the disproof was in memory. What reached the disk equals the history of a host that was
stopped, edited and rebooted.

**Fix:** Version 4 of the history has each server's lowest round trip. After any interruption of the records, the audit
compares the first 20 s of round trips with the declarations that ended at the interruption, and treats a shorter one as
a disproof. Doubting every declaration that changes at a reboot was rejected: it would fail weeks of right answers after
an ordinary edit.

**Cost:** A format version, and 9 bytes for each server and block. A host that is moved to shorter routes and gets new
declarations in the same reboot now has its earlier answers contradicted, as it had with unchanged declarations.
Removing them by a reload first avoids that.

**Still open:** If the round trips are long again after the reboot, or the disproof rested on one direction only, the
files are those of a host with true declarations. No reader can tell the two apart.

**Test:** `LateEvidenceTest.RoundTripsAfterARebootReplaceALostDisproof`. The expected failure is
`LostDisproofCountsAlthoughTheRouteIsLongAgainAfterTheReboot`.
