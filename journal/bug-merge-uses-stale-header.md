# The merge missed refused events in a file that was finished while it ran

**Found by:** the model tester of the clients.

**Symptom:** Exit code 0 and no warning. A moment later, the same command reported 15,000 refused events and a later
rotated file.

**Cause:** The header and the directory were read only at the start, but an end record that was written later was
accepted.

**Fix:** The reader loads the refused count and the series mark again after it looks for the end record, and after its
last event. If an input is unfinished at the start, the series are checked at the end.

**Open:** A pipe that was fed from an open file has the bytes of a finished file without refused events. A fix needs a new
file format with the count in its end record. `test_reports_events_that_are_refused_after_the_header_was_piped` in
`test_merge_pipes.py` is the expected failure.

**Rejected:** The end record of version 2 has no spare bit. The merge of 0.4.0 checks its event count and clock identifier,
rejects data after it, and takes a further record before it for an event or a defect. A count folded into the writer's
identifier would make that merge split the series, and miss copies. None of these was built.

**Cost:** Two more reads of each header.

**Test:** `test_reports_the_final_header_of_a_file_that_is_finished_meanwhile` in `test_merge_open_files.py`.
