# A full, failing or stalled disk kept the daemon from starting

- **Found by** the model tester of restarts.
- **Showed as** an exit with a full runtime file system, exit code 2 for a state directory that could not be created, and a hang without limit on a stalled lookup.
- **Cause.** The main thread locked the state directory before the timeout applied, and every error at the start was fatal.
- **Fix.** The lock has the same 15 s as the load. After a disk fault the host serves, each write tries the lock again, and the calibration is loaded before any save can replace it. The status file takes the space of its predecessor, and is otherwise retried like a deleted one.
- **Cost.** One `stat` for each write to the state directory.
- **Test.** `tests/system/test_directory_faults.py`: the first three tests, and `test_restart_on_a_full_runtime_file_system`.
