# A signal during fork was discarded and left Python writers locked

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** In 11 of 30 runs, Ctrl-C during `os.fork()` was ignored, and other threads hung in their next call.

**Cause:** The fork hooks were Python functions. A pending handler ran in the hook before it had released a lock, and
Python discards a hook's exceptions.

**Fix:** The hooks are deleted. The locks are in a dictionary whose `clear`, a C function, runs in the child. The
library's own fork handlers make a writer consistent. Calls of a converter keep the GIL, so that no fork can copy one in
mid-update.

**Cost:** A dictionary lookup for each call. Python threads no longer convert in parallel. `fork` no longer waits for
Python locks.

**Test:** `test_signal_during_fork_raises_and_leaves_the_writer_usable` in `test_stamp_writer_interference.py`.
