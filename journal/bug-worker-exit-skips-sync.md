# A `multiprocessing` worker did not sync its last rotated file

**Status:** Closed by [stamp-format-3](stamp-format-3.md), which removed the `multiprocessing` hooks: a worker closes its own writer. `test_stamp_writer_fork.py` replaces the tests below.

**Found by:** the model tester of the clients.

**Symptom:** One of three finished files was never synced, although the worker ended normally.

**Cause:** A worker ends with `os._exit`. The package flushed before that, but did not wait for the sync thread.

**Fix:** It calls the new `curlew_prepare_exit`, which does what the library does at `exit()`.

**Cost:** A worker's exit can take as long as one `fsync`.

**Test:** `test_multiprocessing_worker_waits_for_the_sync_of_a_rotated_file` in `test_stamp_writer_faults.py`.
