# Disk faults in a real daemon

## Problem

The system tests and the live bench both need a running `curlewd` whose disk fills, fails or stalls at a
chosen time. The bench needs it for thousands of processes without privileges. Its reboots must also lose
unsynced writes, which SIGKILL alone does not.

## Options

| Option | Assessment |
| --- | --- |
| Device mapper or FUSE | Not built. It gives real kernel errors, but needs mounts and privileges. |
| `LD_PRELOAD` | Not built. It is one more installed file, and competes with the sanitizers' interceptors. |
| A `FileSystem` decorator that reads one byte of a control file | Needs no privilege, and costs one `pread` for each operation. It holds writes and renames in memory until their fsync. |
| `strace --inject` | Acts on the real system calls, but needs one tracer for each daemon. |

## Choice

The decorator (`curlew-bench-daemon --fault-file`) serves the bench and the tests of full, failing and stalled
disks. It covers calibration saves. The history shares their thread, so it stalls with them, but it
gets no injected errors.

The decorator cannot show that `PosixFileSystem` makes the right calls. One test therefore attaches
strace, asserts the ten system calls of a save and that the polling thread makes none, and then injects
SIGKILL and EIO at each. It takes 8 s.

The tests found one fault: an alarm kept its first message, so the status still said ENOSPC after the
error had become EIO.
