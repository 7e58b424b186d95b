# `merge -o /dev/stdout >> FILE` replaced the earlier slices

**Found by:** the model tester of the clients.

**Symptom:** The exit code was 0, and the file had only the last slice.

**Cause:** `OutputFile` followed the link to the redirected file, took that for an earlier output, and renamed the new
one over it.

**Fix:** For a link in `/proc/self/fd`, every command's `OutputFile` writes to a duplicate of the descriptor, with its
offset and `O_APPEND`. Another process's descriptor is refused, and so is an npy header that would not start the file.

**Cost:** Such an output is not atomic, as without `--output`.

**Test:** `test_output_to_a_descriptor_keeps_earlier_slices` and the two tests after it in `test_merge_open_files.py`.
