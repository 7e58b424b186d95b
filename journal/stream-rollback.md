# Detecting a host's rollback to a snapshot

## The problem

A snapshot of a block device preserves inodes and birth times. To the publisher, a rollback therefore equals a power loss at the time of the snapshot, and it
continues its index. Only a merger could tell, from a sequence number that had decreased, and it kept that number in memory. After a restart it took the lost
time as idle, and called slices complete that lacked the host's events. A review found this.

## The invariant

*Each accepted listing descends from every listing of its index that a merger observed earlier.* An index that breaks the rule is rejected for good, so slices
are sealed until the operator starts a new index, whose past is a gap. An index that was replaced is rejected too, because a second rollback can bring it back.

## Options

These were compared on paper.

| Option | Result |
| --- | --- |
| A gap for every reboot | It needs no state, but each reboot would stop every reader without `--accept-gaps`. It also misses a snapshot that includes the memory. |
| Compare the listing with the manifests' offsets | No new format. It misses a host that was idle while the mergers still saw it. |
| The sequence number in each manifest | It misses the rollback once the number has caught up, which takes only as long as the lost time. A merger would also have to find its newest manifest, and its peers'. |
| Sequence numbers from the clock | One estimate that is far ahead disables the check. |
| **Runs in the listing, and a file of observations on each merger** | Chosen |

The publisher begins a run with a random identifier at each start and after each pause of 5 s. The listing names its last 32 runs, which made it version 2. A sequence
number and its run identify a listing on any later day. A merger syncs its observations before a revision becomes visible, and reads one peer's twice a second.
The manifests are unchanged.

A merger records the predecessor of each listing that it reads, because a power loss can undo the rename of the newest one.

`RollbackDetectorTest` runs 3,000 random histories of snapshots, power losses, new indexes, restarts and exchanges against the true descent of each listing.
It requires both that every observed rollback is rejected and that nothing else is. A system test restarts real mergers, one with an empty disk.

## The check by a second author

It ran real publishers, servers and mergers through crash loops, power losses, replaced indexes, old merger disks, damaged observations and an upgrade from version 1. None of those rejected an
honest host. These failed, and each has a regression test.

| Fault | Fix |
| --- | --- |
| A merger logged only the first problem of an outage. A host is down before its rollback, so the remedy was not logged. | A permanent error is logged after any other. |
| One stale listing, as from a cache, rejected an honest index on all mergers for good. | An older listing is a temporary failure. The index is rejected once it advances while it is still older, or its runs differ. |
| A peer's observations of one run evicted that of another run, which proved a rollback. | Redundant observations are evicted first. |
| A peer's outdated list of 16 rejected indexes replaced the current list. | An imported list evicts at most one identifier. |
| A host that lagged by more than the retention deferred the others' revisions until their slices had expired. | Only a lag of under half of the retention defers them. |

The runs alone would not do for an older listing, because a publisher that is restored with its memory can continue its run. Several independent caches for one
source [also advance](bug-caches-get-index-rejected.md), so each listing now has a nonce.

## A rollback that no merger observed

If no merger read the host between the snapshot and the rollback, every byte that exists afterwards is the same as after a power loss in a partition. Release 0.6.0 took the lost time as idle.
A gap for every reboot would stop the readers of 4,000 hosts every 11 minutes. So the downtime now has an *unproved* gap only if a boot left a writer or the publisher unclosed over a second past the last
watermark that any merger had observed. `observations` has that watermark for each boot. A peer's observation ends the gap, and so does `--accept-reboots-before`, for all hosts and mergers at once.

The first attempt counted every listing of the old boot. `test_stream_reboot.py` then found no gap: until the publisher starts, the host serves the snapshot's listing, which has exactly that writer's watermark.
A watermark now counts only if it has advanced with the merger's monotonic clock since the previous one. The system clock would have made a wrong clock hide a rollback.

A listing whose runs do not reach back to any observation now fails, and the index has 256 runs instead of 32. The index is not rejected for good, because the observation may be a dead peer's, and a live one may have followed the host.

**Cost.** A power loss while the host is cut off, or while all mergers are down, has a gap until the operator accepts it. So has a past one, for a new stream with `--from`.

## Evidence that arrives late

A merger that had no observation can complete slices from a host that was rolled back, before the merger with the evidence returns. Each source in a manifest therefore has the watermark and the index of the
earliest listing that completed it, and the table of lifetimes has each rollback's last lost watermark. A slice that only a later listing of that index has completed gets a gap, as it would have with timely evidence.

Marking the time from the snapshot on was rejected: it would also mark the slices that were merged before the rollback, which can be days. Sealing every slice while a peer is unreachable would end the takeover.

## What remains

In each row, both worlds give the host the same bytes and the mergers the same observations.

| The harmless world | The world with a loss | We report |
| --- | --- | --- |
| An idle host is shut down while no merger reads it. | It is rolled back to a snapshot from that shutdown. | No gap |
| A cut-off host is paused, or its publisher crashes and restarts. | It is restored with its memory, or its volume is rolled back without a reboot. | No gap |
| A host loses power, and overloaded mergers miss its last second. | The mergers lose sight of it, and it is rolled back to a snapshot from a second later. | A gap |
| A writer is killed seconds after the publisher has stopped. | The host is rolled back to a snapshot from between those two. | A gap |

The first two are routine, so the manual still asks for `curlew-index` to be deleted after a rollback. `PowerLossWhoseLastSecondsAnOverloadedMergerMissesIsAGap` expects the third.
