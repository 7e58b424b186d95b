# An overloaded survivor never revised a dead merger's sealed slices

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** A host was away for 9 s, a merger died, and the other could not keep up. Default readers stayed at the first sealed slice for the whole overload, although the host was back.

**Cause:** A merger learns which slices of a dead peer are sealed only by repairing them, and no repair ran while a new slice waited.

**Fix:** The repair from the first slice that the peer's last status had pending counts as a revision, and takes its turn in an overload. Older slices still wait for spare time.
A merger that has read no status of that peer since its own start does not know that slice.

**Test:** `OverloadedSurvivorRevisesTheSealedSlicesOfADeadPeer`.
