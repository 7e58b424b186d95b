# On overlayfs, a forked child kept a killed writer's lock

**Found by** a model tester of the publisher.

**How it showed.** A writer on overlayfs forked a child without `exec`, and was killed. The host's slices were sealed while the child ran, without a warning. On other file systems they were complete.

**Cause.** `LivenessLock` keeps its lock in a mapping that `fork` omits. On overlayfs a mapping keeps only the underlying file open, so the lock fell back to the writer's descriptor, which the child inherits.

**Fix.** The fallback has a descriptor of its own, in a list without a mutex, and the child's handler of `fork` closes it. A lock of the process, which no child inherits, was rejected: the application would release it by reading its own file.

**Cost.** On overlayfs, one more descriptor for each open file and registration. A `fork` in the microseconds between that descriptor's `open` and its entry in the list still inherits it.

**Test.** `test_file_is_locked_until_its_writer_ends`.
