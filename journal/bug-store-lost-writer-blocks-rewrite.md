# A disconnected writer blocks the repair of a truncated file (open)

- **Found by** the second model tester of the store's fixes.
- **Shows as** large batches that do not commit, slow small ones, and a `results list` that fails after 40 s. No acknowledged batch was lost.
- **Cause.** The writer's session keeps its lock. `repair_tables` [ends such a session](bug-store-lost-writer-blocks-reads.md) before `REINDEX`, but not before `VACUUM FULL`.
- **No fix was tried,** for lack of time. Both rewrites could run `TERMINATE_BLOCKERS` first.
- **Test.** The expected failure `test_writer_with_an_unresponsive_client_blocks_no_rewrite`.
