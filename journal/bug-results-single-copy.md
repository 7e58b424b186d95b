# Acknowledged results are lost with the SQLite file's disk

On record as a limit, and shown by the model tester of the clients. The documented remedy was to deliver the outboxes, but an outbox was
deleted once acknowledged, also from an `--outbox-dir` on another disk. No backup was documented, and a cluster that had lost two disks never recovered.

An outbox in `--outbox-dir` is now a second copy. The store gets a batch only after the outbox has it, so an acknowledgement covers
both, and the file is never deleted. The operator must delete old ones, and a failing outbox disk stops acknowledgements. Backup and restore
use `results deliver`, `pg_dump` and `pg_restore`. A cluster with two lost disks waits until the operator starts them with `--bootstrap`.

A run with neither the option nor the replicated store knows one disk, and no program survives the loss of its only copy.

`test_outboxes.py` has `test_backup_and_retained_outboxes_restore_a_lost_store` and `test_store_gets_no_batch_before_a_retained_outbox`, and
`test_postgres_recovery.py` has `test_backup_restores_a_cluster_that_lost_its_disks`.
