# `close` confirmed events that no process had synced

**Status:** Closed by [stamp-format-3](stamp-format-3.md): a forked child can no longer use the writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** A worker appended one event, the maximum age passed, and the parent's `close` succeeded. A power loss then
removed all 1,000 events.

**Cause:** The rotation by age closed the file that the worker had continued, and did not record that it was unfinished.
Three other paths also left the sync to another process: the close of a child that had not appended, the close of a file
that another process had finished, and the continuation of a series after such a file.

**Fix:** The first case gives `EBUSY`, as it does before the maximum age. The others sync the file. The kernel reports a
write error to only one `fsync` of an inherited descriptor, so the processes of a writer share the first error,
and `close` waits for the others' running syncs.

**Cost:** A child that closes an inherited writer, as Python does at exit, waits for `fsync`. A process that is stopped
during a sync delays the `close` of the others that have the same writer.

**Test:** `test_stamp_writer_sync.py`.
