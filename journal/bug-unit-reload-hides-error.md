# `systemctl reload` of a bad file raised no alert

- **Found by** the model tester of operations.
- **Showed as** a healthy status and no `CurlewReloadFailed`, although the next start would fail.
- **Cause.** The unit ran `check-config` first, and sent no signal when that failed.
- **Fix.** The signal comes first. The daemon refuses a bad file by itself.
- **Cost.** None.
- **Test.** `tests/system/test_runtime_files.py`: `test_reload_commands_of_the_unit_report_a_bad_file_in_the_status`.
