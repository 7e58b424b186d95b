# A state directory that arrived after the start lost its calibration

- **Found by** a model tester of the unit without `StateDirectory=`. The daemon of 0.6.0 has the same fault outside its unit.
- **Showed as** both saved copies overwritten within 20 s of a late mount, without a load or an alarm.
- **Cause.** The daemon locked a replaced directory again, but loaded only once.
- **Fix.** While no load has found a calibration, the first save into a replacement loads it first. If this machine saved it before this daemon's first save, the host resumes from it.
  A backup of the daemon's own save is older than its state, and is overwritten.
- **Second fix.** A model tester found that the first late mount leaves a calibration in the mount point, so that the second one overwrote the disk's. The daemon now loads every replacement,
  and resumes from it if it has more saves or a later ceiling than what was loaded.
- **Third fix.** A late mount that `/etc/fstab` lists counts as a disk fault, so the daemon neither answers nor saves until it arrives (`test_state_disk_in_fstab_is_awaited_before_the_first_answer`).
  Only entries that a boot does not wait for count, because a container's image can have a table that is not in effect.
- **Limits.** A disk that a script or another unit mounts leaves the same empty directory as a first installation, which must answer. Answers before that mount do not respect the disk's ceiling, and their history stays under the mount.
  [The unit](unit-state-directory.md) prevents all of that by requiring the mount.
- **Tests.** `test_calibration_in_a_late_state_directory_is_loaded_and_not_replaced`, `test_late_state_directory_is_loaded_although_its_mount_point_has_a_calibration` and `test_daemon_does_not_resume_from_a_backup_of_its_own_save`.

**A tester of the wait for `/etc/fstab`** found two faults. An unmounted entry above a mounted state disk ended all answers, and a mount point behind a symbolic link was not awaited.
An entry now counts by either path, and only if no other file system has the directory. The package refuses an upgrade that would wait (`test_missing_mount.py`).
