# A slow load after a reboot lost the ceiling

- **Found by** the model tester of restarts.
- **Showed as** answers 285 s backward when the calibration took 18 s to open, also after the load had ended.
- **Cause.** After 15 s the host served without a ceiling, and its own answers then cleared the loaded one.
- **Fix.** A calibration that exists but is unread withholds the answers of a page that has not answered in this boot. Answers below the ceiling no longer clear it.
- **Cost.** After a reboot, the host is unsynchronized for as long as the read stalls, unless the operator consents. If even the lookup of the file stalls, the host still serves after 15 s: see `bug-ceiling-without-a-disk.md`.
- **Test.** `tests/system/test_directory_faults.py`: `test_unread_calibration_withholds_the_answers_of_a_new_page`.

`test_load_that_exceeds_its_timeout_loses_neither_time_nor_the_calibration` deleted the page
and expected answers. It now keeps the page, and the test above covers the deletion.
That narrows the rule that a disk never stops the time service, in favour of promise 3.

The model tester of the fixes found two gaps in the first version. The read of the NTS sessions could stall the worker before it had
seen the calibration, so the load is now its first task (`test_stalled_nts_sessions_do_not_hide_the_calibration`). And a page whose last
answer had left the ring counted as new (`UnreadCalibrationDoesNotStopAPageThatAnsweredLongAgo`).
