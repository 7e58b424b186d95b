# The lock on a path had no effect under the systemd unit

- **Found by** the model tester of the fixes for order, as a lead; reproduced by a model developer.
- **Showed as** a second daemon that started beside a paused one whose directories had been deleted.
- **Cause.** The lock is on the root of the directory's mount. `ProtectSystem=strict` mounts each writable directory on itself, so the
  lock was on the very directory that was deleted.
- **Fix.** A directory that is mounted on itself does not count as a mount. The inode in its parent's entry shows that, so daemons that
  have different directories mounted on one path still run side by side.
- **Cost.** One listing of the parent directory for each lock of a bind mount.
- **Test.** `tests/system/test_directory_faults.py`: `test_sandboxed_daemon_keeps_the_paths_of_its_deleted_directories` and
  `test_daemons_with_different_directories_mounted_on_one_path_both_run`. They make the unit's mounts without systemd.
