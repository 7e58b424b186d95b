# One late pipe made the merge run out of descriptors

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** With 520 FIFOs, one of them 10 s late, and `ulimit -n 1024`, the merge could not open its output.

**Cause:** Since the [fix of the deadlock](bug-merge-deadlocks-on-shared-producer.md), a stall gave each other pipe its own
temporary file.

**Fix:** The pipes of a merge share one temporary file.

**Cost:** A file system that cannot punch holes frees the space only when no pipe has stored bytes.

**Test:** `test_stalled_pipes_share_one_temporary_file` in `test_merge_pipes.py`.
