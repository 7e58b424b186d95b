# Simulation speed

## Problem

Storm has 689 million exchanges, and the target of 1.5 million a second and core leaves 667 ns for
each. The first version took about 900 ns. Its profile was flat: no function had more than 7%, and the
world models and the runner together had about 30%.

## Method

4,000 hosts, the first 20 minutes of storm (28.7 million exchanges), one thread, user CPU seconds.
The two versions of a row ran at the same time, three times. Other jobs kept the machine fully loaded,
and one binary varied by 20% between runs, so only the last row is a clear gain by timing. The small
changes were kept where the profile showed the stall gone.

| Change | Before | After | Profile |
| --- | --- | --- | --- |
| Interpolation tables for `log` and `sin` | 23.3, 28.2, 25.2 | 27.1, 28.1, 27.8 | libm from 5.8% to 1.8%, part of which moved into the callers |
| Closed form instead of Newton's method to invert the counter | 27.1, 28.1, 27.8 | 28.5, 25.2, 27.9 | 2.2% to 1.6% |
| Requests built in place, and no `std::optional` copies (store-forwarding stalls) | 28.5, 25.2, 27.9 | 28.7, 25.2, 27.3 | With the next row: timer lookup from 3.4% to 0.9% |
| Prefetch the plan, oscillator and clock page at the start of an epoch | 28.7, 25.2, 27.3 | 28.6, 24.7, 24.3 | Publication from 2.1% to 0.8% |
| One append stream per worker and server, split into seconds afterward | 24.3, 25.6, 21.4 | 23.3, 22.0, 22.6 | Before, the appends to 360 streams were 4.4% of the full storm |
| Transparent huge pages through `GLIBC_TUNABLES` (not kept) | 23.3, 22.0, 22.6 | 25.2, 23.2, 19.7 | |
| Link-time optimization of `curlew-bench` | 27.2, 29.1, 22.0 | 20.4, 19.7, 18.3 | |

The epoch length matters more than any of these; see `server-queues.md`.

## Compiler options

Storm with 512 hosts on an idle Zen 3 machine, 32 threads, user CPU seconds. The builds of a group ran
alternately, and all had the same exchange count.

| Group | Build | Three runs |
| --- | --- | --- |
| 1 | Unchanged | 86.4, 84.4, 87.1 |
| 1 | `-fno-trapping-math` | 86.6, 87.5, 84.7 |
| 1 | `-march=x86-64-v3` (not portable) | 82.7, 83.4, 83.6 |
| 1 | Profile-guided optimization | 83.1, 85.6, 84.1 |
| 2 | Unchanged | 91.8, 90.2, 86.4 |
| 2 | `-fno-tree-slp-vectorize` | 88.8, 87.2, 86.5 |
| 2 | That and higher inlining limits (chosen) | 86.1, 82.6, 82.6 |
| 2 | Those, without any vectorization, store merging, path splitting or trapping math | 86.7, 83.5, 83.3 |

The hottest instruction had 1.6% of the samples, and the next ones were square roots, divisions and
conversions. Over half of the time is in the estimator and the host, which are the daemon's own code.
The target needs less work for each exchange there, not better code generation.

## A whole overloaded fleet

The target was twice the speed. **It is met only where epochs are short.** With finite buffers, mispredictions can hold the epochs at 20 ms, and each one loaded every host's state.
The fleet now keeps each host's next event and next poll outside the host, and runs only the hosts that are due, about a quarter of them. Background hosts need every host's demand in each epoch, so a sample still runs all.
Without buffers, an epoch is 1 s, every host has events in it, and nothing can be skipped.

User CPU seconds with `--declare 0.94 --no-snapshots`, alternating with a68c3bb6 on a machine with a load of 20 to 90. Each column of a cell has its own seed. Every pair had the same score in every field.

| Scenario | Before | After | Gain |
| --- | --- | --- | --- |
| `overload-40000-50us`, buffers of 64, the first 100 s, 4 threads | 324, 287, 325 | 109, 117, 124 | 2.5 to 3.0 |
| 10,000 hosts, 200 us, buffers of 16, 100 s | 67.0, 21.6, 21.8 | 27.5, 18.2, 18.7 | 1.2 to 2.4 |
| `overload-40000-50us`, whole, 4 threads; one pair, side by side | 922 | 736 | 1.25 |
| 2,000 hosts on 1 ms servers, 30 minutes | 76.3, 60.1, 66.5 | 55.7, 54.6, 58.3 | 1.1 to 1.4 |
| `storm`, 100 hosts | 34.0, 36.1, 35.4 | 32.4, 34.8, 34.9 | 1.0 |
| `storm-short`, 1,000 hosts, 8 threads | 280, 294 | 277, 312 | 0.9 to 1.0 |

| Change | Gain by itself, in single runs |
| --- | --- |
| Run only the hosts that are due, sum their mispredictions on the workers, and prefetch less in short epochs | 2.3 with the buffers of 64; 1.0 to 1.15 with epochs of 1 s |
| A run without a snapshot uses the snapshot's heap, with its huge pages | 1.16, for a sixth more memory: 9.6 GiB instead of 8.5 for the 40,000 hosts |
| Report the queues' waits in parallel from 1,000 on | It moves 1% of the CPU time off the serial path. Not timed. |
| Prefetch the next host and its daemon (not kept) | 20.8 s against 20.7 |
| Prefetch the 20 or 60 KB that follow a host (not kept) | 25.5 and 26.1 s against 25.0 |

What stands in the way is the host's own work, most of which is for each second and not for each request. A cost for each request therefore overstates the overload, in which hosts send less than half as many.

| Microseconds for each host and second | |
| --- | --- |
| Six hosts in the same overload, which fit in the cache; estimated from their share of the profile | 13 |
| 2,000 hosts with idle servers and long epochs | 15 |
| The whole 40,000 before | 20 |
| The whole 40,000 now | 16 |

Half of 20 is below the time without cache misses, and no function has over 6% of that. The memory is as diffuse: the largest parts of a host are the refinement's pending probes and the exchange log
with 22 KB each, and the servers' state with 17 KB. It was not reduced.

## A gain that was not one

The first build with link-time optimization ran in 7 s. It completed no exchange: the result store and
the NTP codec both defined `curlew::decode_header(ByteView)`, and only inlining had hidden the
collision. The store's function was renamed. A timing counts only together with its exchange count,
which the benchmark prints.
