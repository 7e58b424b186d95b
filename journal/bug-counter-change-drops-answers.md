# A change of counter dropped the page's last answers from the history

**Found by:** the model tester who audited the fixes.

**Symptom:** After a restart with another `counter`, the holdover of the downtime was a gap, and `restamp` gave `unknown`.
After SIGKILL, so were the unwritten answers.

**Cause:** The daemon reset the page before the recorder read its ring.

**Fix:** It copies the page when it ends the answers, and records the copy under the old counter at its first status update.

**Cost:** One more block. A kill between the reset and that write [still left the gap](bug-kill-after-page-reset.md). The recovered answers also passed the audit
after [a step that it missed](bug-audit-misses-step-across-counter-change.md).

**Test:** `test_change_of_counter_records_the_last_answers` in `test_counter_change.py`.
