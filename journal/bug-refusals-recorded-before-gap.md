# Refused events were counted a whole buffer before their gap

**Found by:** the model tester of the clients.

**Symptom:** A merge of the files around a gap had a `refused_event_count` of 0, because an earlier file had the count.

**Cause:** The writer recorded the count in the open file before it wrote the buffered events.

**Fix:** The writer keeps a count for each position in the buffer, and records it in the file of the next event.

**Cost:** With `refuses_when_full`, 8 more bytes of address space for each event of the buffer. Only a page with a gap
takes memory, unless the process locks all its pages.

**Test:** `test_refused_events_are_counted_in_the_file_of_the_next_event` in `test_stamp_writer_faults.py`.
