# `exit` in a signal handler hung a process that had a stamp writer

- **Found by** a model tester of 0.6.0.
- **Showed as** a process that only SIGKILL ended, if the signal had interrupted the application's `malloc` or `free`.
- **Cause.** The library's exit handler encoded the pending events on the interrupted thread, which held its arena's lock. A close in an exit handler or a static destructor, and `curlew_prepare_exit`, did the same.
- **Fix.** *A thread that ends a writer in a signal handler allocates nothing.* It asks the write thread, which has another arena, and waits. A close in a handler leaves the writer's memory allocated.
- **Tests.** `test_stamp_writer_exit.py`.

The first version of the close joined the other threads, whose end returns cached memory to the interrupted arena. With rotation, a fifth of 300 random signals then met the timeout.

The write thread can need the same lock, as with `MALLOC_ARENA_MAX=1`. A wait in a handler therefore ends after 3 s in which no writer waited for its disk, and the buffer is lost as in a kill.

| Option | Result |
| --- | --- |
| No allocation in the writer's threads | Rotation, paths, exceptions and Zstandard allocate, partly inside `libstdc++.so`. |
| A timeout for every exit | A starved machine would lose the buffer of a correct program. |
| A timeout that includes the disk | The same, on a stalled disk |
| The signal mask as the sign of a handler | It misses `SA_NODEFER`, and includes every program that blocks a signal. |
| **A signal frame on the stack** | Chosen. `_Unwind_Backtrace` does not allocate. A handler without unwind tables hides the frame, so `exit` delegates always, and only its timeout depends on the frame. |
