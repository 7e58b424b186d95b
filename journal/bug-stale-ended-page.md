# A saved ended page replaced a newer one

**Found by:** the model tester of the audit's fixes.

**Symptom:** The daemon started with another `counter`, served time while its first `fsync` of the history stalled, and was killed. After a
restart with the first counter, that run and its holdover were a gap, although the page had the answers.

**Cause:** The runtime directory held only [one ended page](bug-kill-after-page-reset.md). If it existed, the daemon discarded the newer one.

**Fix:** Each ended page has a numbered file. The daemon records them in order, and deletes each file before it writes the next block.

**Cost:** One file for each change of counter until the history is written.

**Test:** `test_second_page_reset_keeps_the_answers_of_both_pages` in `test_history_page_reset.py`.
