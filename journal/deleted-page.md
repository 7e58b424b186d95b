# A deleted clock page, and readers in containers

## Problem

A reader keeps its mapping when the page file is deleted. If that happens between two runs of the daemon, the
reader stays in holdover on the old page for about two minutes, while new readers use the new page. Both are
within their bounds, but a stamp passed between them can go backward, and the history knows only one of them.
A running daemon did not notice a deletion at all, so new readers got no time.

## Between runs

Only the last option was built; the costs of the others are calculated.

| Option | Cost |
| --- | --- |
| The new daemon waits until the old page has expired | Up to 141 s without time (1 ms at 0.1 ppm/s), also when no reader is left. It needs evidence of the old page, which is gone if the state directory was deleted too. It alone would cover readers of release 0.1.0. |
| Continue the old page's line from a copy in the state directory | The copy must precede each commit, so a stalled disk would stop publication. |
| A second hard link | `/run` and `/var/lib` are different file systems. |
| A lease that the daemon renews; after its end, readers check the path | A new page must wait for the lease, about 2 s, at every cold start. |
| A robust futex in the page; after the writer's death, readers check the path every 5 ms | One load for each stamp. The 10 ms wait overlaps the measurement of the TSC. |

A missing path counts as a replacement. A container with a bind mount of the deleted directory sees no new file,
so "no successor yet" cannot be concluded from it.

The first version ordered the new load with its own dependency on the counter, and returned the reading through
one more function. `Clock::now` took 1.28 to 1.30 ordered counter reads (1.27 to 1.28 before), and `Clock::read`
51 to 56 ns (31 to 37 before). The load already follows the ordered reload of `head`, so it is now a plain one.
On a loaded machine, that gives 1.27 to 1.31 against 1.27 to 1.30, and 31 to 39 ns against 31 to 35.
On a quiet one, four alternating runs give 1.24 to 1.25 against 1.21 to 1.24. The load costs about 0.4 ns, which
moves `Clock::now` from 0.99 to 1.01 times `clock_gettime`.

## Programs built against 0.1.0

Their answers on a deleted page stay within the bound, but are not ordered with those of the new page.

| Case | Fix |
| --- | --- |
| The program loads the current library | The library stores the negated key, so the old inline code never matches and calls `read()`. That takes 30 to 36 ns instead of 25. Current inline code adds instead of comparing, at the same cost. |
| The page is deleted up to 2 s before the daemon exits, or it exits because it cannot restore the file | The daemon ends that page's answers first. |
| The process still has the 0.1.0 library, and the page is deleted after the daemon has gone | None. It makes no system call while it has answers, and no unprivileged process can open or detect the deleted inode. The remaining options are the 141 s wait above for every reader, or no holdover for old ones. |

## While the daemon runs

Restarting the host on a blank page would lose the ring and split the history. The daemon instead copies the
page into a new file and maps it at the same address, so the host and the history see no change. It then ends the
old page's answers, which moves readers of both releases.

## Containers

A container's boot ID is indistinguishable from that of another boot. "The page is on tmpfs" would fail for a
runtime directory on disk, and would accept a copied page. A lock that is held now proves a writer on this kernel.
The cost is that a container's reader which starts while the daemon is down gets no holdover.

The time namespace's offset was first read when a clock attached and in a `fork` handler, so `setns` and a raw
`clone` gave wrong times without a TSC. Reading it for each stamp would take several system calls. A namespace
shifts `CLOCK_MONOTONIC` but not `CLOCK_REALTIME`, and the coarse clocks give that difference exactly, so each read
now compares it and rereads the offset after a change. Without `/proc`, it then gives no answer. On a loaded
machine, a stamp without a TSC takes 52 to 76 ns instead of 35 to 51.
