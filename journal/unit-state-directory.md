# The daemon's unit and its state directory

## Problem

`curlewd` survives a failed, stalled, read-only or replaced state directory. Under its unit it did not: see
[the failed mount](bug-failed-mount-stops-unit.md), [the stalled disk](bug-stalled-disk-hangs-unit.md) and [the read-only mount](bug-unit-stays-read-only.md).

## Invariant

**The unit runs the daemon only on its real state directory, and in the sandbox of 0.6.0.** Where that conflicts with availability, the bug stays open.

| Setting | Reason |
| --- | --- |
| `StateDirectory=` | It starts and requires the mount, and follows `User=` and `DynamicUser=`. |
| Four stop timeouts of 5 s, not 90 s | A process with a thread on a stalled disk cannot be reaped. |
| A watchdog of 15 s | systemd does not see that process exit. A thread of its own reports, so that a slow start or event loop causes no restart. |
| The namespace's copy of a read-only flag is cleared, if the file system is read-only and mounted once | The file system's own flag is shared, and refuses writes until that mount is writable. An exit on `EROFS` would loop on a disk that stays read-only, and lose unwritten history. |
| A udev rule applies `DeviceAllow=/dev/vmclock0` again | systemd ignores the path of a device that does not exist yet. The test runs the rule's commands, but neither udev nor a real VMClock. |

## What failed

Commit 0b5042f2 replaced `StateDirectory=` by a repair command, a writable `/var/lib` and a lazy unmount. A model tester found these regressions, none of which was released.

| Regression | Cause | Test in `tests/install/test_state_disk.py` |
| --- | --- | --- |
| After a failed mount, time went backward by 59 s across a reboot, despite `durable_ceiling` | The daemon took the empty mount point for a new disk. | `test_failed_mount_gives_no_answer_and_keeps_the_calibration` |
| A late mount [lost its calibration](bug-late-directory-loses-calibration.md), and hid the history | The same | The same |
| A `noauto` disk was never mounted | `After=` starts nothing. | `test_unit_starts_a_noauto_mount` |
| An upgrade left the daemon down under `User=`, `DynamicUser=` or `TemporaryFileSystem=` | The command had a literal owner. | `test_daemon_saves_after_an_upgrade_with_a_drop_in` |
| The daemon could write to world-writable directories in `/var/lib` | `ReadWritePaths=/var/lib` | `test_daemon_cannot_write_to_other_directories` |
| It wrote through a read-only bind mount | The flag was always cleared. | `test_daemon_does_not_write_through_a_read_only_bind_mount` |
| It could open other misc devices | `DeviceAllow=char-misc` | `test_udev_rule_admits_only_a_late_vmclock` |

That unit also started on a symbolic link but could not save, and the package refused an upgrade on a failed mount although the unit would have started.
Now the unit starts in neither case, as in 0.6.0, so the refusal is correct.

## Cost

- A daemon that is stopped by a signal or a debugger for 15 s is restarted.
- If the directory's own file system is frozen, a new daemon answers about 20 s after a restart and 35 s after a kill. Outside the unit that takes 1 s.
- On a host with a VMClock, the udev rule's runtime drop-in fixes the list of allowed devices until the next boot, against drop-ins that sort before `50-DeviceAllow.conf`.
