# One stalled SQLite store of three hangs the bench

- **Found by** a model tester of 0.6.0.
- **Shows as** `simulate` and `results show` printing no verdict for as long as the disk stalls, although the majority has every batch.
- **Cause.** The commands join each store's thread. Only a PostgreSQL call observed the stop request, so a SQLite call that blocked in the kernel blocked the join.
- **Fix.** No command waits for a store's disk without a timeout. Each SQLite connection has a thread, whose caller abandons a call that has used no CPU time for that long.
  A fixed limit on a call would fail the integrity check of a large file. A sender waits without a limit until it is stopped, so that the slowest disk still commits.
- **Cost.** Two thread switches for each call.
- **Not covered.** Linux ends a process only when its uninterruptible calls have returned, so a shell still waits for the exit code after `fsfreeze`.
  SQLite creates and deletes the `-shm` file under a lock of the whole process: a stall that starts in just that call makes the other files time out too.
  A process for each store would solve both.
- **Tests.** `tests/system/test_results_stalls.py` and `DiskCallThreadTest`.
