# A late event that a merger could not read was lost without a gap

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** A host's server answered 500 for a file with 1,000 late events, and the host returned with an empty disk. The slice stayed `complete`, and `follow` exited with 0 without them.

**Cause:** A manifest recorded listed blocks only if their file was proved absent. A complete slice ignores the gap of a new index.

**Fix:** A complete slice stores the end of each file's unread late blocks, which does not change its state. A later listing that lacks them and has a gap makes them required, and so does the removal or replacement of the host, which a tester of this fix found missing.

A late change whose job has not yet run leaves no such record. The scheduler's sets of slices are supersets, so a gap from them would often be false and permanent.

**Test:** `UnreadLateBlockGivesAGapOnceTheSourceHasLostIt`.
