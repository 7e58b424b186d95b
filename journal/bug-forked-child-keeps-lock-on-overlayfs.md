# On overlayfs, a forked child keeps a killed writer's lock

**Found by** a model tester of the publisher. Open.

**How it showed.** A writer on overlayfs forked a child without `exec`, and was killed. The host's slices were sealed while the child ran, without a warning. On other file systems they were complete.

**Cause.** `LivenessLock` keeps its lock in a mapping that `fork` omits. On overlayfs a mapping keeps only the underlying file open, so the lock falls back to the writer's descriptor, which the child inherits.

**Why it is open.** The child would have to close those descriptors in a handler of `fork`, while other threads open and rotate files. That was not tried. A volume that is no overlay avoids it.

**Test.** `test_child_of_a_killed_writer_holds_no_lock_on_overlayfs` expects the bug.
