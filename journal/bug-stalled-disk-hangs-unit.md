# Under its unit, the daemon did not restart on a stalled disk

- **Found by** a model tester of 0.6.0.
- **Showed as** no new daemon for 361 s after a restart, or for the whole stall after a kill, so that the holdover ended.
- **Cause.** systemd waited for a process whose storage thread was blocked, and then for its own write for `StateDirectory=`.
- **Fix.** [The unit's invariant](unit-state-directory.md).
- **Test.** `test_daemon_restarts_while_its_disk_is_stalled`.
