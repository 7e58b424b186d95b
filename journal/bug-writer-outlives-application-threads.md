# A writer kept its process alive after `pthread_exit` in main

**Status:** A limit since [stamp-format-3](stamp-format-3.md): the library no longer calls `exit`. The test is `test_process_ends_once_its_last_thread_has_closed_the_writers`.

**Found by:** the model tester of the clients.

**Symptom:** The process stayed after its last application thread had ended, and ignored SIGTERM.

**Cause:** The writer's thread runs until the close, and blocks all signals.

**Fix:** Once `/proc` shows no other live thread, the library calls `exit(0)`, as the C library would. Ending the
writer's thread instead deadlocks: the C library then calls `exit` again in the sync thread of an exit handler's close.

**Cost:** One `readlink` every 20 ms in each writer's thread. Without `/proc`, the process still stays.

**Test:** `test_process_ends_with_its_last_application_thread` in `test_stamp_writer_lifetime.py`.
