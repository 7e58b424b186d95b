# A file from another published directory stopped the watermark

**Found by** a model tester of [the search for a replaced directory's writer](bug-replaced-directory-hides-writer.md), before its release.

**How it showed.** One host had two published directories. A finished file of a running writer in the first was copied to the second.
The second's slices were sealed from then on, also after the copy was removed and the writer had closed. Its publisher warned of a replaced directory. A restart ends that.

**Cause.** The copy looks like a killed writer, whose lock the publisher then finds in `/proc/locks`. Only that writer's last block or lock in this directory ends the wait.

**Fix.** A writer whose files appear without a registration, in a directory that is already indexed, is *imported*, and the publisher does not look for its lock. The checkpoint keeps that.
A directory that is being refilled after a replacement no longer looks the same, because its writer registers there.

**Cost.** A writer in a container cannot do that. If its files are copied without `.writer.ID` after the new publisher has started, it counts as killed.

**Test.** `ReplacedDirectoryTest.CopyOfAnotherDirectorysFileDoesNotStopTheWatermark`.
