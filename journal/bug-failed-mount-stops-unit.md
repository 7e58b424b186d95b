# A failed state disk keeps the packaged daemon down (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** an inactive unit, which `Restart=` does not cover, after the mount of `/var/lib/curlew` failed or was stopped. Mount it, and run `systemctl start curlewd`.
- **Cause.** `StateDirectory=` implies `RequiresMountsFor=`.
- **Attempt.** A unit without that setting started in the empty mount point. Time then went backward across a reboot, and a later mount lost its calibration, so [it was undone](unit-state-directory.md#what-failed).
  A sound fix must tell the daemon that a mount is missing. It now [learns that from `/etc/fstab`](bug-late-directory-loses-calibration.md), but not of a mount unit. With the default `durable_ceiling`, it could not answer without the disk anyway,
  so the setting stays, and the remaining cost is the manual start.
- **Tests.** The expected failures `test_daemon_starts_although_its_mount_fails` and `test_daemon_keeps_running_when_systemd_stops_its_mount`.
