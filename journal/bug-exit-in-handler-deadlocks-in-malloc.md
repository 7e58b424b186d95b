# `exit` in a signal handler can hang a process that has a stamp writer (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a process that only SIGKILL ends, if the signal interrupted the application's `malloc` or `free`.
- **Cause.** The library's exit handler, `flush_writers`, encodes the pending events on the interrupted thread. That allocates while the thread holds its arena's lock.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_exit_in_a_signal_handler_that_interrupts_the_allocator` in `tests/system/test_open_process_bugs.py`.
