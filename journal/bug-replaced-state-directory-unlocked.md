# Two daemons wrote one state directory after it was replaced

- **Found by** the model tester of the audit.
- **Showed as** a history from which `restamp` gave unknown and wrong rows.
- **Cause.** The lock was on the inode, and the writes use the path.
- **Fix.** The daemon also locks the path (`src/platform/path_lock.h`), and renews the lock on the inode before each write. That also recreates a deleted state directory.
- **Cost.** As in `bug-start-on-faulty-disk.md`.
- **Test.** `tests/system/test_directory_faults.py`: `test_paused_daemon_keeps_the_paths_of_its_deleted_directories`.
