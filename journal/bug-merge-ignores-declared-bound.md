# The merge asked for --max-bound although the header declared the bound

**Found by:** the model tester of data.

**Symptom:** One late bound of 1.5 s in a file from `StampWriter` stopped the merge with exit code 2.

**Cause:** The lookahead came only from the events read so far.

**Fix:** It is at least the header's widest bound.

**Cost:** A file with one wide bound holds events back for that long from its start.

**Test:** `StampWriterTest.MergeLooksAsFarAheadAsTheHeaderDeclares`.
