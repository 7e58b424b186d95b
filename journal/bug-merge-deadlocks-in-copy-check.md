# The copy check deadlocked on three pipes from one process

**Found by:** the model tester of the merge fixes.

**Symptom:** The merge hung if the inputs started with over 64 KiB of equal unsynchronized rows.

**Cause:** The check read two pipes while the producer was blocked on the third.

**Fix:** When the check, or the search for a step in a capture, has waited 10 ms for a pipe, every other pipe stores what it
has available. A later fix [extended this to every wait](bug-merge-deadlocks-on-shared-producer.md).

**Cost:** While such a pipe is idle, each other pipe can add 6.5 MB a second to `TMPDIR`.

**Test:** `test_compares_pipes_that_one_process_feeds` in `test_merge_pipes.py`.
