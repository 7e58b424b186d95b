# The merge ended the producer of an intact pipe

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** One process fed a zero-filled file and an intact one. The output had 16 of the intact pipe's 1,000 rows.

**Cause:** The merge closed a pipe with a defect in its header, so the producer got SIGPIPE.

**Fix:** A pipe without a reader stays open as long as the others, and each wait discards its bytes.

**Cost:** A producer that writes the defective pipe first is drained at 6.5 MB a second.

**Test:** `test_defective_pipe_does_not_end_a_shared_producer` in `test_merge_pipes.py`.
