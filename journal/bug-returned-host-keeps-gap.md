# A host that returns with its disk cannot end its gap (fixed)

- **Found by** a model tester of the fixes after 0.6.0.
- **Shows as** a permanent gap before its old `to`, although all 391 events were merged.
- **Cause.** Every line with a later `from` counted as another host.
- **Fix.** An index also proves the earlier time in which it belonged to the name: [stream-membership](stream-membership.md).
- **Test.** `test_host_that_returns_with_its_index_completes_its_earlier_lifetime`.
