# An inherited writer closed and wrote the child's own files

**Status:** A limit since [stamp-format-3](stamp-format-3.md): closing the descriptors of a writer is documented misuse. The checks before each use remain.
A check and its use are two system calls, so the writer also moves its descriptors to numbers from 512 on. A program would have to close them and open 500 others in between.
`test_number_that_is_reused_during_a_background_write_gets_no_event` holds a write there. Only a private descriptor table for all of a writer's calls would close that too.
In a process that already has threads, the first writer takes about 35 ms longer to create, because the kernel grows the table. The rest describes 0.5.0.

**Found by:** the model tester of the writer's second fixes.

**Symptom:** A child called `closerange`, created its own writers, and closed the inherited one. One of its writers then wrote all 1,000 events into an unrelated file, and its close succeeded.

**Cause:** Only an idle child's close checked for reused numbers, and only those of the file and the directory. The pipe and the inotify instance were closed unchecked, and an append checked nothing.

**Fix:** Each write, end of a file and close first compares the inode and an `F_SETSIG` tag of the descriptors. On a mismatch, the writer does not use or close that number, and gives `EBADF` if a file was open. The next fork replaces a stale inotify instance.

The check and the use are separate system calls. So a child's first append also copies the file's descriptor into a thread with a private
descriptor table, which makes every write to that file. A sync checks its descriptor again before it closes it.

**Cost:** At least 4 more system calls for each batch of events. In a child that appends, one more thread, and two context switches for each write.

**Open:** The later files of a rotating writer have only the checks, as has every file in the process that created the writer, or without `close_range`. The close of a rotated file also
follows its check by a system call, and a tag follows its `open`.

**Rejected:** A private table for each later file. Unsharing briefly holds the application's lower descriptors open, so a rotation could delay the
release of a port or a lock in a correct program. A private table for the writer's own thread: the
[`exit` that it can start](bug-writer-outlives-application-threads.md) would have no standard output.

**Test:** `test_stamp_writer_descriptors.py`.

The first fix also discarded an intact file if only the pipe was stale, as after `daemon(1, 0)` with a closed standard input. The model tester of that fix
lost 999 events so. `test_redirecting_a_closed_standard_input_after_a_fork_keeps_the_file` covers it.

Without the pipe's evidence, a new writer whose file reused the inode passed for the inherited one, and the next model tester lost confirmed events.
Tags now cycle through 64 values. The test is `test_inherited_writer_does_not_close_a_new_writer_with_its_inode`.
