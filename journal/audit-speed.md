# The speed of the audit and of the conversion of system times

## Problem

0.5.0 took 3 to 7 times the CPU time of 0.4.0 for most audits, and twice as long for `convert_system_time`. Nobody noticed, because the benchmark's 4,000 hosts were
copies of one history, which the audit had begun to report as gaps. The [redesign](audit-evidence.md) removed the second pass, and refined bounds and the fleet's evidence then added work for each span.

The benchmark now checks each verdict before it times it. Its hosts have 40 histories with 1, 2 or 8 publications a second and 6 to 9 servers. `history_generator --format-version` writes
the same blocks for an earlier release.

**Invariant:** no output changes. `ShortcutTest` compares each shortcut with the plain computation. The builds before and after gave the same bytes and exit codes in 10,200 audits and restamps: of the 2,019
histories that the audit's tests make, of the fixtures, of six running daemons with restarts and pauses, and of the inputs below. Two HTML pages differed, by an unrelated change.

## Result

CPU seconds, lowest to highest of two or three alternating runs. The machine was overloaded, so its hyperthreads were shared; trust the ratios. Each release reads its own format, and "before" is the redesigned audit.

| Input | 0.4.0 | 0.5.0 | Before | Now | Over 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| 4,000 hosts, one day, 117 GB | 117-121 | | | 148 | 1.24 |
| 60 of them | 1.61-1.81 | 9.5-9.9 | 3.15-3.18 | 2.15-2.22 | 1.3 |
| The same with a violation every second | 6.0-6.2 | 18.8-19.0 | 9.3-9.5 | 6.6-7.5 | 1.15 |
| One host, 20 days | 0.27-0.47 | 1.79-1.87 | 0.56-0.83 | 0.41-0.58 | 1.3 |
| The same with a violation every second, JSON | 9.7-10.0 | 9.9-10.3 | 10.4-10.6 | 2.4-2.7 | 0.26 |
| The same as text, one run | 5.2 | 6.6 | 7.2 | 3.3 | 0.63 |
| A busy network, 50 us | 0.62-0.72 | 2.8-3.0 | 1.11-1.22 | 0.79-0.93 | 1.3 |
| The same, 5 us | 0.55-0.61 | 3.9-4.2 | 1.02-1.05 | 0.65-0.71 | 1.17 |
| A simulated host's day with outages, 20 times | 0.98-1.01 | 5.1-5.2 | 1.78-1.93 | 1.34-1.45 | 1.4 |
| One minute | 0.010 | 0.011-0.012 | 0.014-0.016 | 0.014-0.015 | 1.4 |
| `restamp`, 3 million counters | 2.3-2.5 | 3.4 | 2.9-3.5 | 2.6-2.7 | 1.1 |
| The same for system times | 3.5-3.7 | 5.1-5.2 | 5.4-6.0 | 4.1 | 1.14 |
| 1,000 counters in 20 days | 0.94-0.97 | 1.6 | 1.3-1.4 | 0.99-1.13 | 1.1 |
| `convert_system_time` and a clock read, ns | 830-950 | 1,600-1,780 | 1,690-1,780 | 870-910 | 1.0 |

**The audit misses its target of 1,** except where it lists many violations.

## The limit

One host's 20 days are 435 MB and 1.7 million spans in the page cache. The first three rows are programs that do only that much.

| Work | CPU seconds | Per span, ns |
| --- | --- | --- |
| `read` into a buffer | 0.05 | 30 |
| And the CRC of each block | 0.095 | 55 |
| And decoding | 0.16 | 93 |
| The audit | 0.5 | 290 |

So it takes three times as long as decoding. One thread computes all the time, and the kernel has a tenth of it. A fleet uses 16 threads that steal hosts from each other, and its largest host takes about 0.2 s; their finishing times were not measured. From a disk at 3 GB/s, the fleet's day
needs 39 s to read, and about 9 s on those threads. Of about 2,400 instructions for each span, grading takes 370, refinement 370, decoding 300, contradictions 260, the system clock 220, and the fleet's evidence and
holdovers 200. No line has over 3%.

Two things stand in the way, and each is about half of the gap. 0.4.0 mapped its files, and died of `SIGBUS` if one was truncated; the copy costs 8 to 15%. And it had no refined bounds, whose hull needs
every span, even of a host without a violation. A tiny audit is all dynamic linking, which grew from 7 to 13 million instructions in symbol lookups alone.

## Changes

The first three were timed only together: 0.80 s became 0.52 s. Their shares are estimates from the profiles.

| Change | Gain |
| --- | --- |
| Compare names inline, build no run key for each block, and skip servers that stay accepted and traceable | About 12% |
| Evaluate only the stamp; date without clamps; exclude a step and disjoint answers by one multiplication each | About 18% |
| Decode fixed-size records with one bounds check | About 4% |
| Format a violation without a JSON tree, and a time without padding rules | 10.1 s to 2.3 s |
| Text: keep the words of the previous violation, and test control characters inline | 7.2 s to 3.3 s, with the first three |
| Start each search for a chord or a span at the previous result | 330 to 170 instructions for each search of the hulls |
| `restamp`: that, and vectors in place of a hash table of samples | System times: 5.6 s to 4.5 s |
| `restamp`: keep freed memory for the next part | 1,000 counters: 1.27 s to 1.0 s |

| Failed or rejected | Why |
| --- | --- |
| A faster CRC library | The CRC seemed the largest cost, and was 6%. |
| `-fno-tree-slp-vectorize`, which helps the simulator | No change |
| Bisecting without branches (kept) | 7% fewer instructions in all, but about the same time: 30 dependent evaluations. Rounding makes the bound cross the tolerance repeatedly, so solving for the crossing would move it. |
| Refining only from the first violation on | The hull depends on where it starts, so figures could change. Reading again would nearly double the time of each host with a late violation. |
| Smaller parts in `restamp` | They move the start of the hull too. |

## The converter

Each call polled the timer that reports steps, and first checked with `fstat` and `fcntl` that the descriptor was still that timer.

**Invariant:** the descriptor was found to be the timer after the last step. Linux brings `CLOCK_MONOTONIC_COARSE` up to date at each step and suspend (`timekeeping_forward_now`), as at each tick. While that clock
keeps its value, there was no step, so one check for each value suffices: at most 1,000 a second. Every call still polls. It also asks for `POLLOUT`, which a timer never has, so a closed number and most reused ones show at once.

That gave 900 ns in place of 1,700. Dropping a separate read of the counter gave no gain above the noise.

| Option | Result |
| --- | --- |
| `timerfd_gettime` with a random interval as the identity | It does not show a step, so two calls remain. |
| `timerfd_settime`, which shows both | It would change the application's timer, and hide the step from a forked process. |
| An AIO or io_uring poll, without any call | It does not survive `fork`, and sandboxes refuse io_uring. |
| Skip the poll too while the coarse clock stands | No system call, but every undone step would then rest on behaviour that no manual states. Now only one does that falls within a tick of the reuse of the descriptor for an idle pipe or timer. |

The kernel's behaviour is from its source, for old and current versions. No test steps a real clock.
