# An upgrade from 0.4.0 trusted servers that 0.4.0 had distrusted

**Found by:** the model tester of restarts; the cases without a healthy distance by a model developer, by reading.

**Symptom:** After an upgrade in the same boot, answers were 240 us outside their bound. The servers followed an orphan,
and advertised a root distance of zero.

**Cause:** A version 3 calibration shows that a server had a reference, but not at which stratum. The host assumed the
highest, so no later stratum counted as a rise. It shows nothing about a server with a constant root distance, or about a
contradiction, and 0.4.0 writes no distrust record.

**Fix:** The unknown stratum counts as 1. Without a distrust record, the daemon derives one from the previous daemon's
status file: an active contradiction stays, and a server whose error exceeded its previous `max_error` counts as having had a
reference and a varying root distance.

**Cost:** After the upgrade, a server with `max_error` that is above stratum 1 and advertises under 4 us counts with 16 s
until it advertises more. A constant root distance that was in use in place of `max_error` stays in use. Removing
`max_error` and adding it again ends both.

**Rejected:** Distrusting every server with `max_error` in an old calibration. Hosts whose servers have always used their
own clock, or a constant root distance, would stop at the upgrade.

**Test:** `ServerErrorLimitTest.ChildOfAnOrphanHasNoUsefulErrorAfterAReferenceAtAnUnknownTime`, and
`test_upgrade_keeps_the_errors_of_servers_with_max_error` in `tests/system/test_upgrade.py`.
