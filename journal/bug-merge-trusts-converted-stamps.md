# Converted stamps of two sockets were misordered and certain

**Found by:** the model tester of the clients, as a lead.

**Symptom:** One thread polled two sockets, converted their timestamps and wrote one stamp file. The merge put some
packets in the wrong order, with `uncertain` 0. With one socket it did not.

**Cause:** A file's order was taken as true unless sorting changed it. But sockets are not read in the order of arrival, and
the error of a converted time changes between calls, so both orders can be wrong together.

**Fix:** Only a stamp file with a clock identifier, which certifies unchanged reads, has a known order. In any other, overlapping
events are uncertain. This also covers the files of earlier releases.

**Cost:** The file does not tell packets from converted counters or from reads that were appended late. Those are now uncertain too
if they overlap an event of their own file.

A CSV file never has that certificate, so its overlapping rows are always uncertain, also in a dense CSV of reads and in an
earlier output of `merge`. The order of the output and `certain_separation_ns` do not change.

**Rejected:** Trusting a CSV with the column `uncertain`. Earlier releases wrote wrong zeros there, and two outputs that were joined
and sorted have the same header as one.

**Test:** `test_converted_stamps_of_one_file_are_uncertain_if_they_overlap` in `test_merge_open_files.py`, and `MergeDefinitionTest`.
