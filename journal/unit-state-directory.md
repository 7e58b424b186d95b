# The daemon's unit and its state directory

## Problem

`curlewd` survives a failed, stalled, read-only or replaced state directory. Under its unit it did not: see
[the failed mount](bug-failed-mount-stops-unit.md), [the stalled disk](bug-stalled-disk-hangs-unit.md) and [the read-only mount](bug-unit-stays-read-only.md).

## Invariant

**The unit neither waits for the state directory's disk, nor freezes its state at the start.**

| Before | Now | Reason |
| --- | --- | --- |
| `StateDirectory=` | A command that writes only if the directory is missing, or has another owner or mode | It required the mount, and wrote before each command. `tmpfiles.d` would not repair a directory at a restart. |
| A writable bind mount of the directory | One of `/var/lib` | A bind mount follows a renamed directory. |
| The mounts' read-only flags were copied | They are cleared in the daemon's namespace | The file system's own flag is shared, and still refuses writes. An exit on `EROFS` would loop on a disk that stays read-only, and lose unwritten history. |
| Four stop timeouts of 90 s | Four of 5 s | A process with a thread on a stalled disk cannot be reaped. |
| No watchdog | 15 s | systemd does not see that process exit. A thread of its own reports, so that a slow start or event loop causes no restart. |
| A stop of the mount stopped the daemon | The mount is lazy | Without this, the daemon's open directory made the stop fail, and a lost disk stayed mounted. |

## Cost

- Only permissions keep the daemon out of the rest of `/var/lib`.
- If the mount fails, the daemon starts as on an empty disk, and saves into the mount point.
- A daemon that is stopped by a signal or a debugger for 15 s is restarted.
- On a frozen file system, a new daemon answers 22 s after a restart and 37 s after a kill. Outside the unit that takes 1 s.
- A `state_dir` outside `/var/lib`, with `BindPaths=`, still needs a restart after a read-only start.
