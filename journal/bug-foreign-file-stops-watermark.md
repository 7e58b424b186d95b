# A file from another published directory stops the watermark

**Found by** a model tester of [the search for a replaced directory's writer](bug-replaced-directory-hides-writer.md), before its release. Open.

**How it showed.** One host had two published directories. A finished file of a running writer in the first was copied to the second.
The second's slices were sealed from then on, also after the copy was removed and the writer had closed. Its publisher warned of a replaced directory. A restart ends that.

**Cause.** The copy looks like a killed writer, whose lock the publisher then finds in `/proc/locks`. Only that writer's last block or lock in this directory ends the wait.

**Why it is open.** A directory that is being refilled after a replacement looks the same. Ending the wait with the lock would complete slices without the writer's events there.

**Test.** `ReplacedDirectoryTest.RemovedCopyOfAnotherDirectorysFileDoesNotStopTheWatermark` expects the bug.
