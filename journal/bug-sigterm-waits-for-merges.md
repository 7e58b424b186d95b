# SIGTERM waits for every queued merge (fixed)

- **Found by** a model tester, in a backlog of slices with 80 million events on one core.
- **Shows as** a merger that exits 10.8 s after SIGTERM, and stores none of the slices that it has merged meanwhile.
- **Cause.** A job checked for the shutdown only before it entered the merge queue, and after its merge.
- **Fix.** A merge's first write after the shutdown fails. The same merger now exits after 1.4 s.
- **Test.** `test_sigterm_cancels_a_running_merge`.
