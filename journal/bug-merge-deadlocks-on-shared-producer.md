# The merge can deadlock on pipes that one process feeds

**Found by:** the model developer who fixed the [deadlock in the copy check](bug-merge-deadlocks-in-copy-check.md).

**Symptom:** One thread writes two pipes, one of them 1,000 times as fast. The merge hangs without a message, as in 0.4.0.

**Cause:** The merge blocks until it has a whole buffer from one pipe, while the producer is blocked on the other.

**Open:** Every wait for a pipe would have to store the others, as the copy check's does. Beside an idle pipe, an independent
one would then fill `TMPDIR`. This was not tried.

**Test:** `test_merges_pipes_that_one_process_feeds_at_different_rates` in `test_merge_pipes.py` is the expected failure.
