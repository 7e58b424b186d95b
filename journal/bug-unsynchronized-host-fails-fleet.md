# One unsynchronized host with a wrong system clock failed a whole fleet

**Found by:** the model tester of the operator's tools.

**Symptom:** One host reached no server, and its system clock was 60 s ahead. The default period ended in the future, and every healthy host failed.

**Cause:** The shared period included records that only the system clock dates.

**Fix:** Such records no longer count in the middle of a history. Ignoring them at its ends [passed stopped hosts](bug-stopped-host-passes-fleet-audit.md), so that part
was undone. The model tester of the audit's fixes showed that one such host then failed a whole fleet again. Now records before a host's first estimate count
only by their duration. An outage after the last estimate keeps its dates, and [is open](bug-contradicted-time-fails-fleet.md).

**Test:** `test_host_that_never_synchronized_fails_alone` and `test_outage_fails_only_its_host`.
