# A unit that started on a read-only mount did not save after the repair

- **Found by** the model tester of the operator's tools, with systemd in namespaces.
- **Showed as** `save_failed`, and no new calibration or history until the next restart, although the state directory was remounted
  writable. A state directory that was moved away and restored had the same effect.
- **Cause.** The unit's mount namespace copies the mount's read-only flag at the start, and a remount does not propagate. Its only writable mount followed the moved directory.
- **Fix.** [The unit's invariant](unit-state-directory.md).
- **Tests.** `test_daemon_saves_after_a_read_only_start` and `test_daemon_saves_into_a_replaced_directory`, under systemd. They replace an expected failure
  that ran without the unit, and expected the daemon to exit.
