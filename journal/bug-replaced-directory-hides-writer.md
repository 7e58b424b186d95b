# A replaced directory hid a running writer

**Found by:** a tester of the publisher's notifications.

**Symptom:** The stamp directory was replaced under a running writer and publisher: by a copy, by a bind mount of a copy, or by a new directory that took its entries.
Four seconds of slices were `complete` without the writer's flushed events.

**Cause:** A writer stays in the directory that it has opened, and the publisher follows the path. The files in the new directory had no lock, so the writer counted as killed.

**Fix:** If the path names another directory while a writer runs, the watermark stops until the publisher restarts. The warning names the steps. A gap was
rejected, because the events still exist, and a gap without a loss does not end when their files return.

**Cost:** The host's slices are sealed until that restart.

**Still open:** A publisher that was stopped during the replacement, or restarts after it, knows nothing of the old directory. That needs a writer that also registers in the directory which its path now names.

**Test:** `ReplacedDirectoryTest`.
