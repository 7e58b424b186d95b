# Lost or slow clients block the store's repairs

- **Found by** the second model tester of the store's fixes.
- **Showed as** large batches that did not commit, slow small ones, and a `results list` that failed after 40 s. No acknowledged batch was lost.
- **Cause.** A session keeps its locks while it waits for its client. A repair [ended some such sessions](bug-store-lost-writer-blocks-reads.md), and only before `REINDEX`.

| Blocker | Before | Fix, in `blocking_sessions.py` |
| --- | --- | --- |
| A lost writer or `pg_dump`, and a truncated file | No `VACUUM FULL` in 40 s | All three rewrites first end blockers that are older than 10 s, including readers that lock no index. |
| A client lost inside `COPY` | `results list` failed after 37 s | A comparison ends a `COPY` without progress for 20 s, if it writes to a result table or blocks another session. |
| Overlapping writers of 8 s each | No `REINDEX` in 60 s | After its lock timeout of 2 s, a repair ends the slow and the queued writers, and retries at once. |

- **Acknowledgements.** PostgreSQL sends no reply if it is terminated in its wait for the standby, and the bench's retry waits again.
- **Cost.** Writers repeat a commit. Six deliveries over links that took 6 s for a batch all succeeded across a repair. A `COPY` to an
  existing result table fails if its client pauses for 20 s; the documented restore does not, because its tables are still invisible.
- **Rejected.** Ending slow writers in every failed repair would starve them while two rows of one key differ, so that repair keeps the limit of 10 s.
- **Tests.** `tests/system/test_postgres_blocking_sessions.py` has one for each row, one for the acknowledgement, and two for sessions that must survive.
