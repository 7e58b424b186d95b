# `merge -o /dev/stdout` deleted a later slice in the same file

**Found by:** the model tester who checked the fixes of the tools.

**Symptom:** Two npy slices were written at their offsets of one file, the later one first. Both merges exited with 0, and the
later slice was gone.

**Cause:** The [fix for stale rows](bug-merge-mishandles-output-descriptors.md) truncated the file at the descriptor's offset.

**Fix:** Nothing tells stale rows from another slice. So `--output` refuses a descriptor without `O_APPEND` that has data after its
offset, with exit code 2, and changes nothing.

**Cost:** To write inside a file, use standard output without `--output`.

**Test:** `test_refuses_a_descriptor_with_data_after_its_offset` in `test_merge_open_files.py`.
