# etcd's history fills its quota

Found by the model tester of the operator's tools. etcd kept every revision, so a busy store would reach the 2 GiB quota in weeks.
etcd then refuses writes, and the next change of standby ends all commits. It now compacts revisions that are an hour old, at no cost.

`test_etcd_compacts_its_history` in `test_postgres_store.py` checks that each running member has the setting. No test waits for the hour.
