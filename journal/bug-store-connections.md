# About 100 shards exhaust the replicated store's connections

Found by reading, after the runs on [separate machines](separate-machines.md). Each shard holds a connection, and
PostgreSQL's default is 100, so further shards had nothing acknowledged until others ended.

The cluster now accepts 1,000, which costs some shared memory. A node deletes Patroni's cached settings at its start, so
an existing cluster gets the value too. `test_more_than_100_shards_hold_connections` in `test_postgres_store.py` shows it.
Each shard still reads the whole run back, which costs time and no result.
