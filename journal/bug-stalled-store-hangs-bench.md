# One stalled SQLite store of three hangs the bench (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** `simulate` and `results show` printing no verdict for as long as the disk stalls, although the majority has every batch.
- **Cause.** The commands join each store's thread. Only a PostgreSQL call observes the stop request, so a SQLite call that blocks in the kernel blocks the join.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_results_show_ends_while_a_minority_store_is_stalled` in `tests/system/test_open_process_bugs.py`.
