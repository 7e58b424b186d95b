# The merge stores a pipe past a defective record

**Status:** Closed by [the checked merge](checked-merge.md): every pipe is stored whole.

**Found by:** the model tester who checked the fixes of the merge.

**Symptom:** One producer fed a stamp file of 24 MB with a zeroed block at 1 MiB, and then an intact file. With 16 MB in
`TMPDIR`, the merge exited with 1 (`ENOSPC`), output no row of the intact file, and did not name the defect.

**Cause:** Only `~SharedPipe` moves a pipe to `unread_descriptors`, whose bytes are discarded. A reader
with a valid header keeps its pipe, so the bytes after the defect are stored while another pipe stalls.

**Fix:** A pipe discards its input once its reader has found a defect. The reader may not get that far during a stall, so an
uncompressed stamp file also ends where a record of zeros is stored.

**Cost:** One search of the stored bytes.

**Open in 0.5.0:** Any other defect shows only when the reader reaches it. Until then the pipe takes as much space as an intact one. Finding it
sooner would need a second decoder for each format.

**Test:** `test_does_not_store_a_pipe_after_its_reader_found_a_defect` and `test_does_not_store_a_pipe_past_a_defective_record` in
`test_merge_pipes.py`. The latter's gzip case is the expected failure.
