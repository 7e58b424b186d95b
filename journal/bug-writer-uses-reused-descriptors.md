# An inherited writer closed and wrote the child's own files

**Found by:** the model tester of the writer's second fixes.

**Symptom:** A child called `closerange`, created its own writers, and closed the inherited one. One of its writers then wrote all 1,000 events into an unrelated file, and its close succeeded.

**Cause:** Only an idle child's close checked for reused numbers, and only those of the file and the directory. The pipe and the inotify instance were closed unchecked, and an append checked nothing.

**Fix:** After a fork, each write, end of a file and close first compares the inode and an `F_SETSIG` tag of the descriptors. On a mismatch, the writer discards them without closing them, and gives `EBADF` if a file was open. The next fork replaces a stale inotify instance.

**Cost:** After a fork, 8 more system calls for each batch of events. If a child closes only some of the descriptors, the others may stay open until it exits.

**Open:** The check and the use are separate system calls. A child that has appended has background threads, and can reuse a number between a thread's check and its write or sync.

**Test:** `test_stamp_writer_descriptors.py`. `test_descriptor_reused_during_a_background_write_gets_no_event` is the expected failure.

The first fix also discarded an intact file if only the pipe was stale, as after `daemon(1, 0)` with a closed standard input. The model tester of that fix
lost 999 events so. `test_redirecting_a_closed_standard_input_after_a_fork_keeps_the_file` covers it.

Without the pipe's evidence, a new writer whose file reused the inode passed for the inherited one, and the next model tester lost confirmed events.
Tags now cycle through 64 values. The test is `test_inherited_writer_does_not_close_a_new_writer_with_its_inode`.
