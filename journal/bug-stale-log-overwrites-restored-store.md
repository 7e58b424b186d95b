# A restored SQLite store is overwritten from the previous file's log (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** the loss of all five runs of a file that was moved into place beside a killed bench's `-wal` file. `results list` did it, and exited with 0.
- **Cause.** Every connection checkpointed when it closed, even the one for the integrity check.
- **Fix.** Nothing writes or checkpoints a file that has not passed its check: [store-checks](store-checks.md).
- **Test.** `test_log_of_a_replaced_file_is_never_copied_into_the_new_one`.
