# A transient read error discarded an intact calibration

- **Found by** the model tester of the fixes for order.
- **Showed as** answers 300 s backward after a reboot with two `EIO`s and servers that were behind. Two saves then replaced both intact generations.
- **Cause.** An I/O error counted as corruption.
- **Fix.** If a disk fault leaves no generation, the calibration counts as unread: a new page gives no answer, nothing is saved, and the load is repeated every 2 s.
- **Cost.** A permanent read error on both files keeps a rebooted host unsynchronized until the operator deletes them or consents.
- **Test.** `test_read_error_withholds_answers_until_the_calibration_is_read` in `tests/system/test_directory_faults.py`.
