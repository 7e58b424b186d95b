# A restart misses a lost copy that is held for a dead peer (fixed)

- **Found by** a model tester. No release had it.
- **Shows as** a slice that keeps a single copy, without a message. One of three mergers was dead, and a survivor restarted without the data of a slice that it had copied in that merger's stead.
- **Cause.** The checkpoint said that the repair was done, and the search for missing files covered only the slices that the merger holds while all are available.
- **Fix.** The search covers every slice that it holds now, and queues the repair again.
- **Test.** `ResumedRunRestoresAMissingSliceThatItHoldsForADeadPeer`.
