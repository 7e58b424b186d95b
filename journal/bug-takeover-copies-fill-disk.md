# The copies of a takeover were never freed

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** One of four mergers lost its links to the peers for 10 s. It recomputed all 390 old slices, filled its disk, and then exited at each of 15 restarts. With a larger disk it kept the whole history.
Each outage added copies on the others, and only the retention removed any.

**Cause:** A merger restores the copies of an unavailable peer, and nothing undid that. A change of the number of mergers left the old copies too.

**Fix:** `SurplusRemover` lists the directories of the slices that a merger has stored for others. It removes one after reading, from each preferred holder, a revision that includes its own and the last byte
of each layer. The holders must run with the same number of mergers and copies. A start on a nearly full disk does this before its first job. Above 90% use, a merger makes no extra copy of a slice that the peer had finished.

Repairing only with a majority of the mergers was rejected: readers would wait for ever after the loss of two of three.

**Cost:** One listing of each group's directory after a start, ten a second. A removal takes one request to each peer and one for each layer of a holder. The checksums of the holders' files are not verified again.

**Test:** `test_stream_surplus.py`, `NearlyFullMergerRepairsOnlyTheSlicesThatItHoldsAnyway`, and the stream check's `durable` rule, which now requires two including copies when a manifest disappears.
