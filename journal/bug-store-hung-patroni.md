# Commits stall while only the Patroni of a deposed primary hangs

On record since the [fencing of Patroni](patroni-fencing.md). The deposed primary's PostgreSQL confirmed nothing, but
libpq kept selecting it if it came first in the URL, because nothing but Patroni would demote it.

The node's supervisor now stops a PostgreSQL that is a primary after another node has held the leader key for 6 s. It costs
one etcd read a second on each node. `test_commits_resume_while_the_patroni_of_a_deposed_primary_hangs` in `test_postgres_store.py` shows it.

The other recorded stall remains, and breaks no promise: commits wait while a primary without a standby is paused.
It may hold one of the two copies of a commit, and the other may be on an old disk.
