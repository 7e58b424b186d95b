# The documented backup command empties the previous backup

Found by the model tester of the operator's tools. A scheduled backup ran while the store was down, and left 0 bytes; 54 of 72 batches were lost.
`pg_dump -f` truncates its file before it connects, and a dump of a new, empty cluster replaced the backup too.

The manual's command now writes another file, fails if the store has no tables, synchronizes, and keeps the earlier dumps, which costs their space.
`test_backup_restores_a_cluster_that_lost_its_disks` in `test_postgres_recovery.py` runs the manual's text in both situations.
