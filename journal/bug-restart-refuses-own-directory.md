# A restart took its own runtime directory for a renamed one

- **Found by** the model tester of the restart fixes.
- **Showed as** "was renamed to" at each start until the holdover ended, if the directory was a bind mount from the same tmpfs.
- **Cause.** The search found the daemon's own lock file under the source path of the mount.
- **Fix.** The search skips a directory with the device and inode of the runtime directory.
- **Cost.** Two `stat` calls for each searched directory.
- **Test.** `test_restart_accepts_a_runtime_directory_mounted_from_the_same_tmpfs`.
