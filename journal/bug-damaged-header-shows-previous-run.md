# A damaged header makes the previous run the latest (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `results show` printing `passed` with exit code 0, although the latest run had failed.
- **Cause.** A run without a header was logged and skipped.
- **Fix.** It makes every read of the latest runs incomplete.
- **Test.** `test_run_without_its_header_makes_the_latest_run_unknown` in `test_results_membership.py`.
