# An upgrade after a rollback trusted servers in holdover

**Found by:** the model tester of the operator's tools.

**Symptom:** In one boot, a host was upgraded, rolled back to 0.4.0 and upgraded again. Servers with `max_error` had raised their
constant root distance while 0.4.0 ran. Proved answers were then up to 238 us outside their bound.

**Cause:** The file `distrust` remained from the first upgrade, so the daemon did not
[derive a record](bug-upgrade-trusts-orphans.md) from the status of 0.4.0.

**Fix:** The daemon also derives the record if the status names a release before 0.5. It merges both records, and writes the result
before it replaces the status.

**Cost:** That of a first upgrade. What the host distrusted before the rollback also stays distrusted.

**Test:** `test_upgrade_keeps_the_errors_of_servers_with_max_error` with `follows_rollback`, in `tests/system/test_upgrade.py`.
