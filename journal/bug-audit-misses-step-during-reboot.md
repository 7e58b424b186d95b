# The audit passes wrong answers if the servers step back during a reboot

**Status:** Closed for a fleet in which one host recorded the step, and a tested limit otherwise; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** Servers that were ahead and were corrected while the machine rebooted left the earlier answers `proved`.

**Cause:** The step check compares two estimates on one counter, and the counter restarts.

**Fix:** A boot that began before the previous one ended proves a step back, and contradicts all earlier answers. A
boot that precedes the whole history counts only with the alarm `behind_served_time`, because a restored backup can put
boots out of order. The second attempt extended this to a restart of the counter within a boot, and kept the margin of
1 s only where a leap second is possible.

**Cost:** None.

**Still open:** A step that is shorter than the downtime. These two worlds give the host the same counter values and the
same packets:

| | Before the reboot | Last reply, by the servers | Downtime | First reply, by the servers | Earlier answers |
| --- | --- | --- | --- | --- | --- |
| 1 | The servers are 20 ms ahead. | 100 s | 60 s | 159.98 s | Wrong |
| 2 | The servers are right. | 100 s | 59.98 s | 159.98 s | Right |

The second is any ordinary reboot, so doubting it would leave no answer before a reboot `proved`. The system clock is no
witness: it is set from a hardware clock with a resolution of 1 s, or from the same servers. The kernel's uptime would
shorten the unknown time, but it was rejected: a container has its own boot ID with the uptime of its machine, so each
of its restarts would contradict its whole history.

**Test:** `LateEvidenceTest.ServersThatStepBackByMoreThanTheDowntimeContradictEarlierBoots`,
`StepBackJustAboveTheDowntimeContradictsEarlierBoots` and `StepBackAtARestartOfTheCounterContradictsEarlierAnswers`. The
expected failure is `ServersThatStepBackByLessThanTheDowntimeContradictEarlierBoots`.
