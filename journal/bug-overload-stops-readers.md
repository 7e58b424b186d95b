# In an overload, a host's short outage stops the readers (fixed)

- **Found by** a model tester, with two mergers that could carry about 65% of the load.
- **Shows as** a `follow` that stays at a sealed slice until the overload ends. After a host was cut off for 3 s, the mergers stored 54 slices and the reader had 24. Only 41 had two copies. A late event was never merged.
- **Cause.** New slices had strict priority twice, and in an overload one always waits. `MergeQueue` never ran the revision of a sealed slice, and an owner's copy job that needed a merge kept its slot for as long.
  The scheduler started no late revision, retry or check.
- **Fix.** The other merges get every fourth turn, in the order of their arrival. While new slices wait, each queue except the repairs runs one job.
- **Cost.** While such work exists, new slices get three quarters of the turns.
- **Tests.** `GivesRevisionsAndChecksEveryFourthTurnInAnOverload` and `RevisesAndChecksWhileNewSlicesWait`.
