# The publisher costs what changes

## The problem

The publisher updates its listing every 50 ms. Each change of the directory made it list all names twice and rebuild three containers, and each update visited every file and sorted every writer.
A host that keeps its files, as the manual recommends, therefore [stalled its watermark](bug-many-stamp-files-stall-watermark.md).

## The invariants

1. *A name that was added or removed before a scan is read by that scan, or the scan lists the whole directory.* The kernel queues an inotify event before the call that causes it returns, so reading the queue
   after the clock proves as much as a listing did. An overflow, the end of the watch, and a path that names another directory each cause a listing that reads every header again.
2. *Each update visits every writer that has not ended, or whose files have changed.*

A file without a header, with a problem, or with another file's header is read at each scan, as before. A writer that ended without records can return without an event, so each update visits 16 of those in turn.
The [proof of completeness](host-completeness.md) is unchanged.

## Options

| Option | Result |
| --- | --- |
| Forget finished files | Not built. Renames, restores and the pruning of pages need their names. |
| Only a cheaper listing, which updates the table in place | 0.28 cores instead of 0.7 for 150,000 files. It remains as the fallback. |
| inotify on every file system | Not built. It misses another host's changes on NFS, and another mount's on FUSE and overlays, so only known local types use it. |
| `IN_CLOSE_WRITE` instead of `IN_MODIFY` | Not built. It would save an event for each written block, but misses `truncate(2)` and a writer that keeps its file open. |

## Where the time goes

A real daemon, writers and publisher on a loaded machine. Three alternating runs of 19.5 s; the lag is the system time less the listing's watermark, sampled every 10 ms. "Before" is a68c3bb6, which scans as 0.6.0 does.

| Case | Cores before | Cores after | p99 lag before, s | p99 lag after, s |
| --- | --- | --- | --- | --- |
| No writer (one run) | 0.0016 | 0.0015 | 0.63 | 0.63 |
| 2 million events a second, ext4 | 0.0057, 0.0060, 0.0062 | 0.0072, 0.0076, 0.0084 | 0.64, 0.77, 0.64 | 0.64, 0.65, 0.64 |
| The same from 4 writers, with 20 million for 5 s in every 10 | 0.016, 0.019, 0.018 | 0.020, 0.023, 0.024 | 0.65, 0.66, 0.68 | 0.64, 0.65, 0.66 |
| 150,000 kept files and a rotation each second, tmpfs | 0.71, 0.75, 0.71 | 0.0042, 0.0043, 0.0043 | 1.51, 1.58, 1.76 | 0.64, 0.63, 0.63 |
| The same without inotify (one run) | | 0.28 | | 0.95 |
| 10,000 finished writers and a rotation each second, tmpfs | 0.29, 0.30, 0.30 | 0.011, 0.010, 0.008 | 0.77, 0.78, 0.76 | 0.64, 0.63, 0.64 |
| The same without inotify (one run) | | 0.15 | | 0.72 |

The first indexing of the 150,000 files takes 3.5 s instead of 5.0, and 90 MiB instead of 147. That of the 10,000 writers takes 0.5 s instead of 3.0, partly because an update that has reached its limit
of entries no longer opens and syncs the remaining writers' files.

The lag's limit is 0.6 s at the worst phase: the watermark's step of 0.5 s and its delay of 0.1 s. The update interval adds up to 0.05 s. The event rate has no visible effect on it, and no event was refused.
So the number of files was the only large gap on the host. A busy host pays a quarter more than before, which is 0.005 cores in the bursts. The likely cause is the event for each written block; it was not profiled.

## Tests

`IndexFaultModelTest` runs each seed with and without notifications; 400 seeds pass. `ChangedFilesTest` compares the table with a new scan after random changes, overflows the kernel's queue,
and watches which files the publisher reads.

## What remains

- The checkpoint has every writer that has a file, and is replaced at each rotation: 670 KB for 10,000 writers. A log of changed positions would need a new format, for a gain of 0.005 cores.
- Each start, and each overflow, reads every file's header.
- Without notifications, a rotated file's header is read once, so another file under its name shows only if a listing saw the name absent.
- The first counter events of a writer that never had an estimate make the publisher read the last block of each file of that boot.
