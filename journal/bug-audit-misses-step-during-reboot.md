# The audit passes wrong answers if the servers step back during a reboot

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** Servers that were ahead and were corrected while the machine rebooted left the earlier answers `proved`.

**Cause:** The step check compares two estimates on one counter, and the counter restarts.

**Fix:** A boot that began over 1 s before the previous one ended proves a step back, and contradicts all earlier
answers. A boot that precedes the whole history counts only with the alarm `behind_served_time`, because a restored
backup can put boots out of order.

**Cost:** None.

**Still open:** Servers that are 20 ms ahead and are corrected during a reboot of 60 s give the same timestamps as right
servers, 20 ms later, and a reboot of 59.98 s. The system clock is no witness: it is set from a hardware clock with a
resolution of 1 s, or from the same servers.

**Test:** `LateEvidenceTest.ServersThatStepBackByMoreThanTheDowntimeContradictEarlierBoots`. The expected failure is
`ServersThatStepBackByLessThanTheDowntimeContradictEarlierBoots`.
