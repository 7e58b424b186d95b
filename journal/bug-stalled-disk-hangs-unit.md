# Under its unit, the daemon does not restart while `/var/lib` is stalled (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** no new daemon until the stall ends, so that the holdover can end. In 0.6.0, a stall of only `/var/lib/curlew` also delayed a restart by 361 s, and one after a kill for the whole stall.
- **Cause.** systemd waited for a process whose storage thread was blocked. For `StateDirectory=`, it still calls `mkdir` in `/var/lib` before each command.
- **Partial fix.** [A watchdog and a short stop timeout](unit-state-directory.md) restart the daemon if the state directory is a file system of its own.
- **Attempt.** A unit without `StateDirectory=` restarted in both cases, but gave wrong answers after a failed mount, so [it was undone](unit-state-directory.md#what-failed).
- **Test.** `test_daemon_restarts_while_its_disk_is_stalled`, whose case `/var/lib` is an expected failure.
