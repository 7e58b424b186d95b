# A kill just after a change of counter left a gap

**Found by:** the model developer of [the earlier fix](bug-counter-change-drops-answers.md), by reading.

**Symptom:** The daemon started with another `counter`, and was killed before its first write of the history. The previous daemon's unwritten
answers and holdover were a gap, and `restamp` gave `unknown`.

**Cause:** After the reset of the page, the only copy of its segments was in the daemon's memory.

**Fix:** Before the reset, the daemon writes the copy to `clock.ended` in the runtime directory, where its successor finds it. The file is deleted
between the write of that block and of the next, so a kill can only repeat the history's last block, which readers skip.

**Cost:** One more write. The gap remains if the runtime directory is full, or if the kill follows a failed write of the history.

**Test:** `test_kill_after_a_page_reset_keeps_the_last_answers` in `test_history_page_reset.py`.
