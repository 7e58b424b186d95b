# A standby with `fsync = off` confirms commits

Found by reading, after [the fix for the primary](bug-store-fsync-reload.md). After `ALTER SYSTEM` and a reload, the synchronous
standby ran with `fsync = off`, so an acknowledged batch was durable on one disk only.

The bench can read only the primary's settings. Every node now gets `fsync` and `full_page_writes` on PostgreSQL's command line,
which overrides all files. Excluding such a standby was rejected, because it would confirm commits until the next cycle. There is no cost.
The standbys of a PostgreSQL that you run yourself remain yours to configure.

`test_no_node_can_turn_off_fsync` in `test_postgres_store.py` shows it. The tests of the bench's own check now use a single server.
