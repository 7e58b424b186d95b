# A replaced directory hid a running writer

**Found by:** a tester of the publisher's notifications.

**Symptom:** The stamp directory was replaced under a running writer and publisher: by a copy, by a bind mount of a copy, or by a new directory that took its entries.
Four seconds of slices were `complete` without the writer's flushed events.

**Cause:** A writer stays in the directory that it has opened, and the publisher follows the path. The files in the new directory had no lock, so the writer counted as killed.

**Fix:** If the path names another directory while a writer runs, the watermark stops until the publisher sees that writer's last block or restarts. The warning names the steps. A gap was
rejected, because the events still exist, and a gap without a loss does not end when their files return.

A publisher that starts after the replacement sees only an unlocked copy. So the length of the lock on a registration encodes the writer's identifier, and
the publisher looks for it in `/proc/locks` when a writer seems to have been killed. That also works across containers, where the writer cannot see the new directory.

**Cost:** The host's slices are sealed until that restart. Each killed writer causes one read of `/proc/locks`.

**Still open:** If the writer has ended before the publisher starts, its copy equals the files of a killed writer. If the new directory has no file or position of it, the publisher
does not know its identifier. The kernel can also omit a line of `/proc/locks` while other locks change.

**Test:** `ReplacedDirectoryTest`.
