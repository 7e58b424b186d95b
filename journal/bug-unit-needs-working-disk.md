# The packaged services could not restart on a failed disk

- **Found by** the model tester of the operator's tools, with systemd 252 in a container.
- **Showed as** "Failed to run 'start-pre' task: Input/output error" without end, after the file system of `/var/tmp` had failed. The host lost its time.
- **Cause.** `PrivateTmp=yes` creates a directory in `/tmp` and `/var/tmp` at each start. systemd tolerates a full or read-only disk there, but not `EIO`.
- **Fix.** Each unit mounts a [read-only](bug-unit-deletes-saved-state.md) tmpfs on both directories instead. `DynamicUser=yes` implies the setting, so static users replace it.
- **Cost.** The package creates two more users, `curlew-ntp` and `curlew-reader`.
- **Test.** `test_unit_from_package_is_valid_and_hardened` checks the units' text. The case with a running systemd passed once with the fix, and is not in CI.
