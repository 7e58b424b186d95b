# The merge stores a pipe past a defective record (open)

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** One producer fed a stamp file of 24 MB with a zeroed block at 1 MiB, and then an intact file. With 16 MB in
`TMPDIR`, the merge exited with 1 (`ENOSPC`), output no row of the intact file, and did not name the defect.

**Cause:** From reading the code: only `~SharedPipe` moves a pipe to `unread_descriptors`, whose bytes are discarded. A reader
with a valid header keeps its pipe, so the bytes after the defect are stored while another pipe stalls.

**Fix:** None was attempted before the code freeze.

**Test:** The expected failure `test_does_not_store_a_pipe_past_a_defective_record` in `test_merge_pipes.py`. It detects the
temporary file, because `ENOSPC` is reported only after two timeouts of 30 s.
