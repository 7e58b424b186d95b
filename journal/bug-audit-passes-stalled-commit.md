# The audit passed time in which a stalled commit gave readers no answer

**Found by:** a model, from the limits that the documents of 0.4.0 recorded.

**Symptom:** While the daemon is paused or dead in the middle of a publication, readers get no answer. The history had
the valid time of the segment, so the audit graded that time `proved`.

**Cause:** The history had only the segments, which do not show when each was committed.

**Fix:** The page writer reads the counter around the commit, and reports the values that it left unanswered, also for a
commit that its predecessor abandoned. Version 4 of the history stores them, and the audit grades them `unsynchronized`.
`restamp` still converts them, as the page does afterward. Measuring in the recorder was rejected: most of that interval
is outside the commit, so a preempted daemon would fail without cause.

Two audits of healthy hosts then failed on a loaded machine; their histories were not kept. By reading, a preemption of over 1 ms
before the commit used up the successor's lead, so readers had no answer during the commit's own microsecond. The writer
now prepares the successor again, up to twice, if half of the lead has passed.

**Cost:** Two more counter reads in each publication, and 4 bytes in each block.

**Test:** `StalledCommitTest`, `RecordedTimingTest.StalledCommitIsUnsynchronized`, and
`test_audit_reports_the_downtime_after_a_death_inside_a_commit` in `tests/system/test_daemon_history.py`.
