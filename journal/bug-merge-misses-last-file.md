# The merge did not report the missing last file of a copied series

**Status:** Fixed by stamp format 3, whose series end with a last record. It is a limit that a copy cannot show the restart of a closed writer.

**Captures and slices:** A capture has no end record, but one that was rotated by size ends with the packet that crossed the limit. The merge now warns
if the newest file of a series ends where its predecessor did, or, alone, at a multiple of 1 MB. The chance of that in a complete series is the packet's size over the limit, about 0.1%.
The floor of 1 MB keeps series of a few equal packets out. dumpcap's statistics block was rejected as an end record, because a ring has none. A slice that ends before a
stamp file's truncation now warns. It keeps exit code 0, because slicing open files is ordinary use.

**What no design can tell:** A closed writer's files are final, so they have the same bytes whether or not a later process continued the series. Such a copy equals one that was made before the restart.
Likewise, the files of a capture that is rotated by time equal those of a capture that was stopped then. `test_only_the_directory_shows_the_restart_of_a_closed_writer` tests the first limit, and `test_merge_last_capture.py` the new warning.

**Found by:** the model tester of the clients (L-1).

**Symptom:** 200 of 300 events were merged, with exit code 0 and no warning. A later file beside the inputs was also
missed if it was compressed.

**Cause:** Only the writer's directory recorded that the writer had continued, and the merge probed it for
uncompressed names.

**Fix:** A rotating writer marks each file's header, and clears the mark in its last file when it is closed. The mark
is the last byte of the host name, so the format stays at version 2 and earlier merges read it. The merge lists the
directory and parses each name. Files of earlier releases have no mark. A series whose writer was closed has the same
bytes whether or not a later process continued it, so the loss of all files of that process still shows only in the
directory.

**Cost:** A rotating writer's host name has at most 63 bytes. `close_file` changes one byte of a last file that was
already rotated out; a copy from before then gives a warning.

**Rejected:** Marking the previous file at a restart would change a closed file, which may have a recorded checksum.
`test_reports_the_missing_files_of_a_restarted_writer_in_a_copied_series` is the expected failure for that case.
An empty last file at each close would change the number of files. A bit of the file identifier would
make earlier merges misnumber the series.

**Test:** `test_reports_the_missing_last_file_of_a_copied_series` and `test_reports_a_later_compressed_file` in
`test_merge.py`.
