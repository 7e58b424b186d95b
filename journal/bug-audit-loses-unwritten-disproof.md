# The audit passed wrong answers when their disproof was never written

**Status:** Closed for a fleet in which one host recorded the disproof, and a tested limit otherwise; see [the redesign](audit-evidence.md). The rest describes 0.5.0.

**A destroyed end:** With every block from the evidence on corrupt, 26 of 994 damaged histories passed, because a power loss leaves a defect on a healthy host too. But that host
boots and writes again, and a live copy only lacks the end of one block. `--fail-on-violation` now fails if the history ends in any other defect. A history whose end was
deleted or cut off has the bytes of an earlier copy, so that remains a limit. `test_unreadable_end_fails_until_a_later_block_is_intact` tests both.

**Found by:** the model tester of the history and the audit.

**Symptom:** The host disproved six false declarations while its disk was read-only. The operator removed them and
rebooted. Answers that had missed true time by 320 us were `proved`.

**Cause:** The only record of the disproof was in memory. What reached the disk equals the history of a host that was
stopped, edited and rebooted.

**Fix:** Version 4 of the history has each server's lowest round trip. After any interruption of the records, the audit
compares the first 20 s of round trips with the declarations that ended at the interruption, and treats a shorter one as
a disproof.

That missed a route that was long again, and a disproof in one direction. So each block also says whether the daemon
went on after it. If what followed is lost, each declaration that was lowered or removed meanwhile counts as disproved.
An ordinary edit is not affected, because a reload, an orderly stop and a crash that keeps the clock page lose no records.

**Cost:** A format version, 9 bytes for each server and block, and 1 for each block. Earlier answers are contradicted if
a host is moved to shorter routes and gets new declarations in the same reboot, or if an edit that lowers declarations
first takes effect after a power loss. Applying it by a reload avoids both.

**Still open:** Nobody edits the declarations, and the round trips are long again. These two worlds leave the same files,
and get the same packets after the boot:

| | After the last write | Then | Earlier answers |
| --- | --- | --- | --- |
| 1 | The disk is read-only. A queue drains for a minute, and the host disproves its declarations. | A reboot | Wrong |
| 2 | The power fails. | A boot at the same time | Right |

Doubting the second would fail all earlier answers of every host with declarations at each power loss. The next disproof
contradicts the answers of the first world.

No other record separates them. A flag in the page, which [closed a similar gap](bug-audit-passes-untraceable-downtime.md),
and the runtime directory end with the boot. A marker that is written in advance exists in both worlds. Refusing to answer
during the disk fault does not help, because the wrong answers precede it.

**Test:** `LateEvidenceTest.RoundTripsAfterARebootReplaceALostDisproof` and
`LostDisproofCountsAlthoughTheRouteIsLongAgainAfterTheReboot`. The expected failure is
`LostDisproofCountsAlthoughTheRouteAndTheDeclarationsAreUnchanged`.
