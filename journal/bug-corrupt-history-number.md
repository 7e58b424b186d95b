# A corrupt `history-number` restarted the numbering

**Found by:** the model tester who reviewed the fixes of the daemon, by reading.

**Symptom:** The file was empty or held no number, and `history/` was archived. The daemon wrote `0000000001.history` again, so the next archiving could overwrite the first file.

**Cause:** Invalid text counted as 0. A truncated number was accepted, and the largest one wrapped around.

**Fix:** A record needs a number of at most ten digits and its line break. Otherwise the numbering continues from the Unix time in seconds, which
exceeds the earlier numbers. Refusing to write, as for [an unreadable record](bug-unreadable-history-number.md), would stop the history for good after a
crash during the record's creation.

**Cost:** The numbers jump. While the record is corrupt and the system clock is before 2025, the blocks wait in memory. The record has no checksum, so
a change to another valid number goes unnoticed.

**Test:** `HistoryRetentionTest.CorruptNumberRecordReusesNoArchivedName`.
