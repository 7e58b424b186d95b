# The unit does not save after some repairs of its state directory (open)

- **Found by** the model tester of the operator's tools, with systemd in namespaces.
- **Shows as** `save_failed`, and no new calibration or history until `systemctl restart curlewd`. The directory was moved away and replaced, or was read-only at the start
  and has since been remounted.
- **Cause.** The unit's only writable mount follows the moved directory. Its mount namespace copies the read-only flag at the start, and a remount does not propagate.
- **Partial fix.** [The unit clears that copy](unit-state-directory.md) if the file system itself is read-only and has one mount. With several mounts, the flag may be the operator's. The unit does not know another `state_dir`.
- **Fixed** for a replaced directory. If systemd manages it and the replacement is read-only, the daemon exits once, and the restart mounts it. A remount shows no such event inside the sandbox:
  the daemon's mount table is the same before and after it.
- **Attempt.** A writable `/var/lib`, and clearing the flag always, fixed both. That widened the sandbox and wrote through a read-only bind mount, so [it was undone](unit-state-directory.md#what-failed).
- **Tests.** `test_daemon_saves_after_a_read_only_start`, `test_daemon_saves_into_a_replaced_directory`, and the expected failures `test_daemon_saves_after_the_remount_of_a_bind_mount`
  and `test_daemon_saves_after_the_remount_of_another_state_directory`.
