# Two tied edits let a replacement complete the old host's slices

- **Found by** the stream's model, in one of 2,000 new seeds. It was not reproduced with real processes.
- **Shows as** `complete` slices that lack the events of a replaced host. A merger with an empty disk had made the replacement's edit, with the number of a peer's removal.
- **Cause.** `join_record` gave the replacement's lifetime the first host's covered time. The peer's next edit kept that time, and so united both lifetimes.
- **Fix.** A tie takes the covered time only from a record whose last lifetime is the joined one's. See [the invariant](stream-membership.md).
- **Test.** `SourceTableTest.TieOfARemovalAndAReplacementKeepsTheEndOfTheFirstHost`.
