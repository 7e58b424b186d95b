# One URL with three independent servers hides acknowledged runs

- **Found by** a model tester, from a lead of a model tester of 0.6.0.
- **Shows as** `results list` with one of two runs and exit code 0, after the first host was paused during the other. The cluster of 0.5.0 had such a URL.
- **Cause.** The URL counts as one store, and libpq takes any host that answers.
- **Fix.** A process asks each host of such a URL for its system identifier, which replicas share, and refuses different ones. A silent host costs a second, once.
  The first version skipped a last host without a port, which a model tester found.
- **Not covered.** Hosts of which only one ever answers at a time, copies of one data directory that then diverged, and one name with several addresses.
- **Test.** The tests of a URL with several hosts in `test_postgres_store.py`.
