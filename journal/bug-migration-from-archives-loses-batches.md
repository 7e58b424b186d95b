# A migration from the archives alone loses batches (fixed)

- **Found by** a model tester of the operator's tools.
- **Shows as** 17 to 22 of 72 acknowledged batches missing, with exit code 0, after which the manual deleted the old cluster.
- **Cause.** A node of 0.5.0 fills its archive seconds later, and not at a stop. `deliver` took an archive for a whole store.
- **Fix.** Without a server among the sources, it says that they may lack batches, and exits with 2.
- **Test.** `test_replicated_store_migrates_whole`.
