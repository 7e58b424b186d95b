# The merge missed refused events in a file that was finished while it ran

**Status:** Since [the checked merge](checked-merge.md), a file is read up to its size at the start, so one that is finished meanwhile is reported as unfinished.

**Found by:** the model tester of the clients.

**Symptom:** Exit code 0 and no warning. A moment later, the same command reported 15,000 refused events and a later
rotated file.

**Cause:** The header and the directory were read only at the start, but an end record that was written later was
accepted.

**Fix:** The reader loads the refused count and the series mark again after it looks for the end record, and after its
last event. If an input is unfinished at the start, the series are checked at the end.

A pipe or a copy of an open file cannot be read again. So the low 32 bits of the refused count are XORed into the end record's clock
identifier, and into the header's if that is not 0. A mismatch of the two is an error if the header has an identifier, and otherwise a warning.

**Rejected:** A new field or record, because the merge of 0.4.0 would refuse such files.

**Cost:** Three more reads of each header. The merge of 0.4.0 takes a file with refused events for another clock's, so it marks more
events as uncertain. A header that was piped before the first synchronized event gives the warning even without refused events.
The pipe of an open file from 0.4.0 or earlier still shows nothing.

**Test:** `test_reports_the_final_header_of_a_file_that_is_finished_meanwhile` in `test_merge_open_files.py`,
`test_reports_events_that_are_refused_after_the_header_was_piped` in `test_merge_pipes.py`, and
`RefusedEventsKeepTheClockAndExposeAStaleHeader`.
