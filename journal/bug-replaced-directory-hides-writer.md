# A replaced directory hid a running writer

**Found by:** a tester of the publisher's notifications.

**Symptom:** The stamp directory was replaced under a running writer and publisher: by a copy, by a bind mount of a copy, or by a new directory that took its entries.
Four seconds of slices were `complete` without the writer's flushed events.

**Cause:** A writer stays in the directory that it has opened, and the publisher follows the path. The files in the new directory had no lock, so the writer counted as killed.

**Fix:** *Wherever a writer's registration is moved, it stays locked and current until the writer ends.* At each sync the writer also looks whether its path names another directory with an index, and
registers there. The publisher needs no case for the replacement then: the files that the records describe are missing, which is a loss until they are moved.
A writer that an outdated copy had made look dead is followed again once its record has advanced.

A writer in a container cannot see the new directory. Unless its registration was moved, the publisher stops the watermark. It knows the writers that ran at the replacement. After a restart it
finds them in `/proc/locks`, where the length of a registration's lock encodes the writer's identifier. A gap was rejected there, because a gap without a record does not end when the files return.

The first fix had only that stop. It missed every writer that ended before the publisher started, or of which the new directory had no trace.

**Cost:** A `stat` of the path at each sync. Each killed writer causes one read of `/proc/locks`. If a symbolic link is switched between two published directories under a running writer, the second reports a loss.

**Still open,** only for a writer that cannot reach the new directory. These two worlds give the publisher the same files:

| World | The new directory has |
| --- | --- |
| The writer is killed, and the files are then copied. | The index, an unfinished file and an unlocked copy of the registration |
| The files are copied, and the writer continues in the old directory and ends. | The same |

If the index is copied too, a new one starts, whose past is a gap. A directory without any trace of such a writer equals one that it never used. The kernel can also omit a line of `/proc/locks` while other locks change.

A model replaces the directory at random, and moves, copies or leaves each file. It found that a writer which registered and died between two updates stopped the watermark.

**Tests:** `HoldsIfTheDirectoryIsReplaced`, `ReplacedDirectoryTest`, `EndedWriterTest` and `test_writer_in_a_replaced_directory_is_a_gap_until_its_files_are_moved`. `CopyThatTheWriterCannotReachHidesTheLoss` expects the open case.
