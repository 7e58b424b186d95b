# No PostgreSQL store starts after an upgrade from 0.6.0 (fixed)

- **Found by** the model tester of that fix.
- **Shows as** `Permission denied` for `postgresql.log`, before any release had this bug.
- **Cause.** [The fix of the script](bug-store-script-takes-working-directory.md) opens the log as `nobody`, but 0.6.0 had created it as root.
- **Fix.** A log that is not writable is renamed.
- **Test.** `test_server_starts_with_the_private_log_of_an_earlier_release`.
