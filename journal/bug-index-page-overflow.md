# Events out of order made an index that no merger could read

**Status:** The loss is fixed. A large backfill in random order is still slow.

**Found by:** a model tester of the stream at its limits.

**Symptom:** Two writers flushed each of 10,000 events a second, with stamps up to 200 ms old. Their pages passed 1 MiB, and 29 slices stayed sealed for good with 709,299 of 999,880 events.
A backfill in random order left complete slices without its events.

**Cause:** Each block got an entry in each of its cells, and only adjacent entries were united. The publisher never checked the limits that every merger enforces.

**Fix:** A range may have blocks without events of its cell. The publisher unites the entries of a file and a cell across growing distances until the page or listing fits, and a merger does so for the ranges of one slice.
No range is extended over a listed loss. Fitting the limits was not enough: thousands of ranges for each slice timed out, and 32 slices stayed sealed. So beyond 32 extra ranges, a merger also unites those within 64 KiB.

A tester of this fix found that wider ranges made a merger wait for a merged file that had since been deleted. The mergers now keep what they have of an absent file without a skipped range
(`WiderRangesOfADeletedFileLeaveNothingToWaitFor`).

**Cost:** None for an index in order. Otherwise a slice retrieves the blocks in between, and a revision may merge that file again. A backfill of 16 million events in random order over 5 minutes makes
each of its 600 slices read the whole file. On a machine with a load of 125, the mergers added 13,000 to 20,000 of its events a second, and neither of two runs was continued to its end.
Its indexing held the host's watermark for 267 s, as it did for 198 s before this fix.

**Test:** `entry_compaction_test.cpp`. The tester's two flushing writers now give all 1,000,008 events.
