# `curlewctl merge` could crash after it had written its output

- **Found by** one failure of `test_merge.py` on a loaded machine: SIGSEGV in place of exit code 2.
- **Cause.** The kernel's log placed the fault in `pthread_detach`. At exit, TBB tells each worker to end and then detaches it. glibc marks
  the thread detached and then reads its descriptor again, which the ending thread may have unmapped by then.
- **Fix.** Each program that links TBB holds a `task_scheduler_handle` for ever, so the workers sleep until the process ends. There is no cost.
  `tbb::finalize` would join them instead, but would hang in a forked child.
- **Test.** `test_exit_detaches_no_thread` in `tests/system/test_worker_threads.py`.
