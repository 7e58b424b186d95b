# A table that is zeroed or truncated under the running primary hides batches

**Open.** Found while testing [the comparison of copies](bug-store-copied-damage.md). One page of the running primary's table was
evicted from its cache and zeroed. The primary lacked 8 of 21 acknowledged batches, and both standbys kept them, also after a further run.

## Cause

PostgreSQL takes a page of zeros, or a shorter file, for unused space. Nodes compare their batches only when one copies the primary.

## Effect

A run with a hidden batch is incomplete, and never passes. A failover or a restart of the nodes brings the batches back.
By reading, they are lost if the primary first reuses the page, because its log then overwrites that page on the standbys.
Delivering the outboxes of `--outbox-dir` restores them in that case.

## What a fix needs

A periodic comparison would shorten the time in which batches are hidden, and would not prevent the overwrite. That needs
logical replication, or a standby that delays its replay. Neither was attempted.

## Test

`test_table_that_is_truncated_under_the_primary_loses_no_batch` in `test_postgres_copies.py` is an expected failure.
