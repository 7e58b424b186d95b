# Readers check for a suspend themselves

**Problem.** Only the daemon compared `CLOCK_BOOTTIME` with `CLOCK_MONOTONIC`. After a suspend under a dead or paused daemon, holdover answers
were wrong by the length of the suspend for up to 141 s. A paused daemon's wide intervals stayed wrong on the page, because it ended them only from its wake-up on.

**Invariant: no out-of-line read or conversion uses a segment under a suspended time above the one that the daemon verified it with.**
It is the rule for the VMClock marker, with a second record behind the page. `NoSpanHasEvidenceForACounterAfterTheLastCheck` checks it on random counter values,
and `tests/system/test_suspend.py` on real daemons with a preloaded `clock_gettime`. No machine was really suspended.

It replaces three special cases: the reader's guess from any suspend of the boot, which also took a time namespace for one; the second half of the file `counter`,
which was void in another time namespace; and the daemon's separate handling at its start. A reader now has one `EvidenceLimit`: a counter value, and the strongest evidence from there on.

## Options

`stamp_benchmark`, medians of alternating runs on a loaded machine. Before: `now()` 27.7 to 31.4 ns, `read()` 43.7 to 44.9 ns.

| Option | Result |
| --- | --- |
| Two coarse clock reads in each `read()`, and the precise clocks only if their difference has changed | `read()` 61 to 65 ns. On a host without a TSC, that is also `now()`. |
| **The same, once in 2^16 ticks for each thread** | `read()` 45.4 to 46.6 ns. Freezing and thawing the threads takes far longer than that. |
| **The inline read only under a segment younger than 2^33 ticks, and not for a thread's first read** | `now()` 27.5 to 29.0 ns. A healthy daemon's segments are always younger. |
| The inline read only within 1 ms of the thread's last one | Built in release 0.7.0, as below. It is exact, but each isolated stamp would pay for a `read()`. |
| The kernel writes to the page at the resume, through `io_uring` | Not built. A stopped process runs no completions. |
| A flag that says that the daemon keeps the record | Not built. A flag in `writer_state` slows the inline read, and release 0.5.0 would leave a stale record after a rollback. The record expires after 64 segments instead. |

