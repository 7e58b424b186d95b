# A pinned real-time producer starved the thread that syncs rotated files

**Found by:** the model tester of the clients.

**Symptom:** Writing stopped at the next rotation, and a kill lost 850 of 900 ms.

**Cause:** A sync thread that `create_file` or `flush_file` started inherited the caller's priority and affinity, and
also its signal mask. The writer's thread then waited for it.

**Fix:** Every thread of the writer is a `BackgroundThread`, which sets all three.

**Cost:** A few system calls when the application's thread finishes a file.

**Test:** `test_sync_thread_does_not_inherit_the_scheduling_of_its_creator` in `test_stamp_writer_faults.py`.
