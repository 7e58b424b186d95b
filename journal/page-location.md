# Readers check where their page is

## Problem

A container that has mounted a runtime directory keeps reading it after a rename, while a new daemon creates another page. [The daemon's guards](bug-two-pages-of-one-path.md) took missing evidence for a deletion:
an empty state directory, a tmpfs beyond the search, or a daemon that had served for 30 s without a save each left two unordered pages for up to 141 s.

**Invariant: a page without a running writer answers only at the location where its last writer had it.**

## Mechanism

The root of a mount in `/proc/self/mountinfo` follows a rename, also that of a parent. With the path below the mount point, it gives the file's path within its file system, which is the same in every namespace.
The daemon stores a hash of it, so a reader that attaches after the rename notices too. The check joins the one for a deletion, every 5 ms, and a new page already waits 10 ms.

| Option | Result |
| --- | --- |
| **The reader's check** | It needs no evidence from the new daemon, so one mechanism closes all three triggers. A healthy host runs none of it. |
| A wait at every first start on a disk | 141 s without time in each new container |
| Compare only with the root at the reader's attachment | No new field, but a reader that starts after the rename has nothing to compare. |

The daemon's search and wait remain for running readers of earlier releases, and for the cases below.

## Cost against 45846d31

- While no daemon publishes, one read in 5 ms for each `Clock` also parses the mount table, without allocating.
- A directory that is moved on purpose loses its holdover until a daemon starts in it.
- The page file grows by 16 bytes. Readers of every release accept that.

## What remains

- The reader has no check without `/proc`, before Linux 5.8, or through overlayfs, where the file has another device. It also has none at a moment when it has no free descriptor.
  Such a reader has the same file, mapping and clocks whether or not a parent of its mount was renamed. Giving it no holdover would end its answers at each restart of the daemon, to cover a rename
  that the new daemon's search or wait must also miss. With the default `durable_ceiling`, the overlap is at most 30 s.
- A daemon is paused, its directories are deleted, and a second one starts in another PID namespace. Readers now check a page whose writer is 2 s overdue, which cuts the overlap from 141 s to 2 s after the last publication,
  or 2^33 ticks in a tight loop of inline reads. Closing that would take a system call every 5 ms in a healthy host's readers, or a wait of 3 s at every first start.

## Tests

`test_container_has_no_answer_from_a_moved_page` and `test_deleted_page_of_a_paused_daemon_stops_answering`.
