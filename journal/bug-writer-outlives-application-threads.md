# A writer kept its process alive after `pthread_exit` in main

**Found by:** the model tester of the clients. Release 0.5.0 had a fix, which [stamp-format-3](stamp-format-3.md) removed.

**Symptom:** The process stayed after its last application thread had ended, and ignored SIGTERM.

**Cause:** The writer's threads run until the close, and block all signals.

**Fix:** Once the main thread is a zombie and `/proc/self/task` has only the writers' threads, a sync thread calls `exit(0)`, as the C library would. The check needs no descriptor. Ending the
writers' threads instead would leave none to write at the exit.

**Cost:** One `readlink` every 0.5 s for each writer. Without `/proc`, or beside a thread of another library, the process still stays.

**Test:** `test_process_ends_with_its_last_application_thread`.
