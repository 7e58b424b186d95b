# The library used and closed descriptors of the application

**Found by:** the model tester of the clients.

**Symptom:** One conversion in a child that had closed its descriptors closed the file of a new writer, whose 1,000 confirmed events
went to a log. An inherited writer did the same once the tags repeated and the inode was reused. With a closed standard input,
`daemon(1, 0)` replaced a writer's descriptor. The process that created a writer had no check at all.

**Cause:** Each holder had its own part of [the earlier fix](bug-writer-uses-reused-descriptors.md), and the converter had none.

**Fix:** `OwnedDescriptor` holds every descriptor that stays open between calls. It moves the number above 2, and checks it before each
use and close: the inode and a tag against the application's descriptors, and the owner of each number and tag against the library's own.

| Holder | Descriptor | If the application closes it |
| --- | --- | --- |
| Clock, Python binding | None | |
| Converter | Step timer | A new timer, and `unknown` for 10 s, because it may have missed a step |
| Writer | Open file, directory | `EBADF` |
| Writer | Rotated file, directory and `.NAME.next`, until they are synced | `EBADF` |
| Writer | Both ends of a pipe, after `fork` | An idle child does not finish the file |
| All writers | inotify instance | `EBUSY` for continuing a finished file; the next `fork` replaces it |

**Cost:** Two system calls for each use. In three alternating runs on a loaded machine, a single conversion took 1.5 to 1.7 us
instead of 0.73 to 0.76, and an append with a flush 21 to 22 us instead of 18 to 19. A batch conversion pays once, and an append nothing.

**Regressions**, found by the model tester of the library's fixes, and fixed:

- After an XFS disk error, `fstat` gives `EIO`, which counted as a closed descriptor. `close` leaked it, so `umount` failed. The tag alone now decides then.
- A number had one owner in a process, so threads that called `unshare(CLONE_FILES)` made each other's descriptors stale. It now has one
  for each of the 64 tags. A 65th simultaneous owner makes one of them stale, which gives `EBADF`.

**Test:** `test_stamp_writer_descriptors.py`, and `test_converter_replaces_a_timer_that_the_application_closed`.
