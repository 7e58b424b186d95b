# `results list` joins two unrelated stores for good

- **Found by** a model tester, from a lead of a model tester of 0.6.0.
- **Shows as** each store with the other's runs. Each alone then fails every list and backup, as one of a set of two.
- **Cause.** Every read repairs, and a repair takes its stores for a set.
- **Fix.** A read writes only if the stores that have batches already are one set. An added empty store is still filled.
- **Test.** `test_read_of_unrelated_stores_changes_none` in `test_results_membership.py`.
