# A failed state disk kept the packaged daemon down

- **Found by** a model tester of 0.6.0.
- **Showed as** an inactive unit, which `Restart=` does not cover, after the mount of `/var/lib/curlew` failed or was stopped.
- **Cause.** `StateDirectory=` implies `RequiresMountsFor=`.
- **Fix.** [The unit's invariant](unit-state-directory.md).
- **Tests.** `test_daemon_starts_although_its_mount_fails` and `test_daemon_keeps_running_when_systemd_stops_its_mount`.
