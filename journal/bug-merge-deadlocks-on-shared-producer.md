# The merge deadlocked on pipes that one process feeds

**Found by:** the model developer who fixed the [deadlock in the copy check](bug-merge-deadlocks-in-copy-check.md).

**Symptom:** One thread writes two pipes, one of them 1,000 times as fast. The merge hangs without a message, as in 0.4.0.

**Cause:** The merge blocks until it has a whole buffer from one pipe, while the producer is blocked on the other.

**Fix:** Every wait for a pipe stores what the other pipes have available, which replaces the copy check's own rule. All pipes
are opened without blocking before the first header is read, so a producer may also write FIFOs one after another.

**Cost:** An idle producer looks like a blocked one. After the first wait of 1 s, each other pipe can therefore add 6.5 MB a
second to `TMPDIR` while the merge waits; the space is released as it is merged. If `TMPDIR` fails, no byte is lost, and
the merge stops with exit code 1 only if one wait then lasts 30 s.

**Test:** `test_merges_pipes_that_one_process_feeds_at_different_rates`, `test_merges_every_row_after_a_pipe_stalls` and
`test_stops_if_a_pipe_that_blocks_the_producer_cannot_be_stored` in `test_merge_pipes.py`.
