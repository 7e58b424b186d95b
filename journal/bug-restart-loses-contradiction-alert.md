# A restart lost the alert for a contradiction

- **Found by** the model tester of operations.
- **Showed as** no `CurlewFaultModelViolated` when the daemon restarted between a contradiction and the next scrape.
- **Cause.** The count was only in memory.
- **Fix.** A daemon continues the count in the status file of its predecessor.
- **Cost.** The count now covers the runtime directory's lifetime. A reboot within one scrape interval still loses it; the history keeps the alarm.
- **Test.** `tests/system/test_runtime_files.py`: `test_contradiction_count_survives_a_kill`.
