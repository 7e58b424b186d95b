# A rewind destroys one of the last two copies of a commit

Found by the model tester of the operator's tools, in two forms. The third node was down while the other two
acknowledged runs, and after a failover the former primary ran `pg_rewind`. If the new primary lost its disk
during the rewind, or both were killed just after it, the stale third node was elected, and 90 of 126
acknowledged batches were gone.

## Cause

`pg_rewind` overwrites the data directory in place. A finished rewind also leaves a `backup_label`, for which the
node set the directory aside and published an empty position. Patroni's own clone, its removal after a failed
rewind, and the rename after a failed start had the same flaw.

## Fix

A data directory belongs to one *term*: a [generation](bug-store-stale-quorum.md) and a timeline. A standby is
pinned to its timeline, and follows only a leader of its term. The only way into another term is `pg_basebackup` into a second
directory, and then three renames that a restart completes. Every directory is therefore a prefix of one primary's
log, and positions compare as Raft's do.

| Option | Result |
| --- | --- |
| Rewind a copy | It reads and writes the whole store too, and keeps Patroni's test for divergence. |
| Rewind in place only while the sync key names two other nodes | It cannot run when the former primary is the only possible standby. |
| Copy only after divergence, and let other standbys follow the new timeline | By reading, a standby that is killed in the first segment of a new timeline has a short segment that hides the end of the old one. Its position would win and its data lack commits. |
| **A copy for each term** | One rule, with no test for divergence. |

Single-user crash recovery is disabled, because it appended a checkpoint to a log that might be an old copy.
The position also counts a record that ends in the next segment, which the old reading missed.

## Cost

After every change of primary, and after a restart of the whole cluster, commits wait until one node has copied the
store. That is a few seconds for a small store, and grows with its size. Each disk needs room for two copies. A standby
that restarts under the same primary copies nothing.

## Tests

`test_former_primary_keeps_its_data_while_it_rejoins` in `test_postgres_recovery.py`, and the kills during copies in
`test_postgres_overlapping_faults.py`.
