# Timing of each release

## 0.6.0

All runs were on idle virtual machines with 32 Zen 3 cores, one machine for each commit below. Figures are in run order. Where a benchmark
repeats a job three times itself, `docs/performance.md` has its median and range, and they are not repeated here.

| Commit | Benchmarks | Later changes to that code |
| --- | --- | --- |
| ae3d4841 | `stamps`, commit wait, bindings, `server`, `writer`, `packets`, `nts`, `audit`, `captures`, `sort`, the skewed merge, the store, `fleet` with 4,000 hosts and more, `release audit convert` | The writer's file lock, the split of the history's block code, the store's reads, the merge's queue and polling. They were not timed again. |
| 8e9547e6 | `daemon`, `commands`, `release simulate`, the other merges | One rule of load shedding (5deacd93). The scale scenarios ran again after it. |
| fd1fa2dc | `stream` | |

### Slower than before

The figures of 0.4.0 are from other machines of the same kind.

| Figure | Before | 0.6.0 | Cause |
| --- | --- | --- | --- |
| `restamp` of 10^7 rows, s (MiB) | 0.4.0: 1.7 to 2.6 (323 to 386) | 2.9 to 3.9 (462 to 588) | It refines the bounds. The profile is flat: no function has over 7%. |
| Fleet audit; with violations, s | 0.4.0: 7.1; 21 | 9.5; 34 | Refinement, and 40 histories in place of one. They were not separated. |
| Audit of 60 days, s | 0.4.0: 0.96 | 1.8 | [Refinement and more](audit-speed.md). With violations it fell from 23 to 7.2. |
| Capture merge, discarded, s (MiB) | 0.4.0: 0.86 (246) | 1.36 (357) | Not profiled. To a file it fell from 1.74 to 1.59. |
| Merge of 10^8 events, MiB | 0.4.0: 343 | 488 | Not profiled |
| Added by `convert_system_time`, median, us | 0.4.0: 2.2 | 3.5 | Not diagnosed. With a declared slew it fell from 0.32 to 0.28. |
| `convert_system_times`, million a second | 0.4.0: 84 | 67 | Not profiled |
| `append_stamp` in Python, us | 0.4.0: 1.2 | 1.9 | Not profiled |
| `curlew_now`, ns | 0.5.0, side by side: 27.6 | 29.5 | Not profiled. 0.4.0 had 28.3. |

The next figures are single runs of the three releases at once, on a machine with a load of about 100. Each simulated its own scenario files.

| CPU seconds (MiB) | 0.4.0 | 0.5.0 | 0.6.0 in development |
| --- | --- | --- | --- |
| `replay` of one trace of 24 hours | 1.5 (139) | 3.2 (155) | 2.3 (253) |
| `trace` of `storm-realistic` | 1.4 | 2.0 | 1.8 |
| `simulate`, 100 hosts of `route-flaps` | 9.1 | 27.6 | 16.0 |
| `swarm`, 6 scenarios, which differ between releases | 17.8 | 42.9 | 36.2 |
| `ablate`, 2 hosts | 4.0 | 7.7 | 7.1 |
| `report`; `results show` | 0.03; 0.02 | 0.03; 0.03 | 0.04; 0.03 |
| `curlewctl --version`, mean of 30 (shared libraries) | 0.019 (25) | 0.018 (25) | 0.026 (45) |

### The merge of small blocks

The largest gap on a new input was in `merge`. With 700 sources of about 700 events a second, a block has 14 events. An event then took 240 to 300 ns
of CPU time, against 38 ns with full blocks. Each block became a chunk of the source's queue, with an allocation under the pool's one lock.
A small block is now appended to the last chunk. These runs alternated on a loaded machine, and gave identical output.

| 5x10^7 events to npy | Before | After |
| --- | --- | --- |
| Elapsed, s | 7.1, 6.5, 7.2 | 3.9, 3.6, 3.2 |
| CPU time, s | 10.4, 12.4, 12.3 | 7.7, 7.7, 7.6 |
| Memory, MiB | 162, 144, 170 | 209, 209, 200 |
| Samples in the kernel | 31%, of which 19 in `futex` | 18% |
| Finding and skipping runs | 8% | Under 3% |
| Appending small blocks | | 6% |

On an idle machine the job now takes 1.2 s and 160 ns an event. The rest is the fixed cost of each block: Zstandard has 13% of the samples,
zlib's CRC of the block header 8%, and the unpacking of columns about 10%. Fewer blocks would need the writer to hold events for over 20 ms, which a crash would lose.

Full blocks first seemed slower. The merge of 2x10^8 events took 7.4, 6.2 and 6.3 CPU seconds at ae3d4841, and 7.9, 7.4 and 7.5 at 8e9547e6. 10^9 events took 4.8 and 5.5 s. These were different
machines, on which 0.5.0 took 34.0, 36.7 and 32.7, and 32.7, 32.1 and 31.7. Nine alternating runs of ae3d4841 and caa888e7 on one machine then showed no difference: medians of 8.4 (7.0 to 9.3) and 7.9 (6.8 to 10.2) CPU seconds.

### Runs

| Figure | 0.6.0 | 0.5.0 |
| --- | --- | --- |
| `clock_gettime`, ns | 27.14, 27.10, 27.29 | 27.09, 27.03, 27.30 |
| `Clock::now`, ns | 27.10, 27.16, 27.41 | 27.26, 26.96, 27.33 |
| `curlew_now`, ns | 29.15, 29.55, 29.49 | 27.55, 27.32, 27.73 |
| `Clock::read`, ns | 35.45, 35.30, 35.90 | 34.08, 34.82, 35.95 |
| AVX2 conversion, ns | 0.96, 0.92, 0.95 | 0.94, 0.91, 0.93 |
| `append_event`, ns | 24.23, 23.90, 23.96 | |
| Commit wait's p99 overshoot at 50 us; 400 us; 3 ms, us | 16.8, 8.9, 10.7; 0.48, 0.25, 3.7; 12.0, 1.8, 0.90 | |
| Server, thousand basic replies a second (`chronyd`) | 409 (120), 507 (119), 454 (111) | |
| Interleaved | 279 (56), 339 (69), 286 (69) | |
| A relay, basic | 362, 478, 363 | |
| `chronyd`'s drops of 20,000 polls in step | 15,843, 16,316, 16,473 | |
| `append_stamp`, p99.99, ns | 561, 471, 501 | |
| The same call in Python, us | 2.86, 1.89, 1.63 | |
| `convert_system_time()` and a clock read (with a declared slew), ns | 1,029 (953), 825 (970), 860 (857) | |
| `convert_system_times()`, likewise, million a second | 47 (60), 75 (66), 67 (60) | |
| Longest commit with a store killed; paused, ms | 4.0, 3.0, 4.2, 5.3, 2.6, 3.5; 2.6, 2.7, 2.6, 4.2, 4.2, 2.9 | |
| 10^8 events to CSV at ae3d4841, s (MiB); at 8e9547e6 | 1.13 to 2.47 (505); 1.16, 1.12, 1.03 (488) | |
| The same from CSV | 2.72 to 4.02; 2.52, 2.46, 2.31 | |
| 2x10^7 events from CSV, skewed; consecutive, s (`sort -m`) | 2.21 (7.28); 1.06 (7.84) | |
| `fleet`, quiet (in a storm), 4,000 hosts; 40,000, s | 0.23 (0.66); 2.4 (5.8) | |
| Stream's backlog, core-seconds (elapsed) | 70.2 (17.9), 66.6 (17.2) | |
| Stream's latency, median (p99), s | 1.58 (1.92), 1.51 (2.09), 1.44 (1.86) | |
| The same with a killed merger | 3.45 (4.28) | |
| `congestion-100000-5us`, longest wait with its own seed and seeds 2 to 8, ms | 11.4, 10.8, 20.7, 11.0, 13.3, 15.0, 11.3, 13.3 | |

One NTS run had five daemons of each kind. NTS added 0.36 us to a median bound of 9.70 us, 14 us to `curlewd`'s 120 us of CPU time for an exchange, and 9 us to `chronyd`'s 228 us.

The host's other tenants delayed the large `simulate`, `swarm`, `tune` and `ablate` by 534 core-seconds in 262 s.

With its files on the machine's one disk, `benchmarks/stream/run.sh` did not finish its three jobs within a timeout of 330 s, in three attempts at 8e9547e6. Their output was lost, so the cause is not established.
With its files in memory it takes 155 s. The backlog job alone finishes on disk in 54 to 63 s, so the time probably went to the two live jobs, whose 4,000 writers sync to that disk.
In three alternating runs on disk, the backlog gave 19.8, 23.9 and 22.5 million events a core-second at ae3d4841, and 23.3, 23.4 and 25.1 at caa888e7.

## 0.4.0 against 0.2.0

3ce8539 and 1bb9d82 ran alternately, three times each, on each of two idle virtual machines with 32 Zen 3
cores. `scripts/build.sh -DCURLEW_BUILD_TESTS=ON` built both. Figures are in run order.

These are slower than in 0.2.0:

- `Clock::now` takes 0.6 to 0.7 ns more on both machines, and so 1% longer than `clock_gettime`. `curlew_now`
  takes 0.1 to 0.3 ns less. Both take 1.2 ns more than in 0.3.0's runs below, where 3ce8539 had the same figures as here.
  The source of a read has not changed since then, and the build has. The cause is not diagnosed.
- A simulated exchange takes 12% more CPU time, and `storm` has 6% more of them.
- The fleet audit takes 1.35 times as long, and 1.5 times with violations. One host's audit with violations takes 15% longer.
- The merge from CSV took 7 to 11% longer in each pair of runs, although the ranges overlap.
- The server answered 11% fewer basic requests on the first machine, and 2% more on the second.

The daemon takes 8% less CPU time and 23% more memory. A large `restamp` takes 10 to 33% less time, in 36% of the memory.

### First machine

To shorten a run, the daemon had one window of 30 s after 30 s of warm-up, the writer ran for 10 s during
that warm-up, and each server load ran once, for 2 s. A merge figure is the median of three consecutive
measurements. The manual quotes the last run too, despite its steal time.

| Figure | 3ce8539 | 1bb9d82 |
| --- | --- | --- |
| Ordered counter read, ns | 22.13, 22.01, 22.11 | 21.95, 21.95, 22.00 |
| `clock_gettime`, ns | 27.01, 27.19, 27.21 | 27.13, 27.09, 27.03 |
| `Clock::now`, ns | 26.91, 26.80, 26.74 | 27.51, 27.48, 27.34 |
| `curlew_now`, ns | 28.42, 28.58, 28.41 | 28.48, 28.31, 28.06 |
| `Clock::read`, ns | 34.39, 34.67, 34.64 | 34.74, 34.60, 34.52 |
| Capture and conversion, ns | 12.17, 12.23, 12.22 | 12.24, 12.22, 12.15 |
| AVX2 conversion, ns | 0.92, 0.93, 0.97 | 1.01, 0.97, 0.97 |
| Scalar conversion, ns | 3.01, 2.95, 2.95 | 2.77, 2.85, 2.74 |
| 32 threads, share of linear | 0.95, 0.95, 0.93 | 0.97, 0.96, 0.97 |
| `append_stamp`, p99.99, ns | 361, 541, 491 | 291, 531, 250 |
| Largest loss of a killed writer, ms | 20, 20, 20 | 20, 20, 20 |
| `append_stamp` in Python, us | 1.26, 1.17, 1.22 | 1.32, 1.20, 1.12 |
| Daemon, % of a core | 0.109, 0.110, 0.115 | 0.093, 0.101, 0.110 |
| `chronyd` beside it | 0.128, 0.127, 0.142 | 0.140, 0.153, 0.132 |
| Their ratio | 0.85, 0.87, 0.81 | 0.67, 0.66, 0.83 |
| Daemon's private memory, MiB | 0.90, 0.90, 0.91 | 1.11, 1.11, 1.11 |
| First answer, median of 20, ms | 38.3, 40.0, 40.9 | 43.3, 39.9, 39.5 |
| Server, thousand basic replies a second | 461, 430, 454 | 305, 404, 430 |
| With one thread | 153, 137, 137 | 152, 136, 116 |
| `chronyd` under that load | 112, 122, 112 | 135, 127, 96 |
| Server, interleaved | 324, 325, 297 | 272, 302, 318 |
| `chronyd`, interleaved | 97, 75, 70 | 45, 71, 61 |
| Server's drops of 20,000 polls in step | 0, 0, 0 | 0, 0, 0 |
| `chronyd`'s drops | 16,093, 15,339, 16,509 | 16,498, 16,484, 15,690 |
| Merge of 10^8 binary events, s | 1.67, 1.33, 1.57 | 1.78, 1.47, 1.49 |
| Its CPU time, s | 26.7, 23.1, 25.8 | 28.8, 25.1, 23.0 |
| Its memory, MiB | 334, 340, 340 | 330, 340, 343 |
| The same from CSV, s | 2.74, 2.28, 2.80 | 3.04, 2.54, 2.99 |
| Its CPU time, s | 48.8, 44.1, 49.1 | 54.0, 46.7, 49.2 |
| Storm, million exchanges | 727 | 773 |
| Wall time, s | 32.6, 28.5, 27.9 | 34.0, 33.7, 40.9 |
| CPU time, s | 969, 878, 855 | 1,046, 1,027, 1,064 |
| Million exchanges per second and core | 0.70, 0.80, 0.81 | 0.71, 0.72, 0.59 |
| Memory, MiB | 860, 869, 875 | 851, 838, 844 |
| Steal time of the whole run, core-seconds | 35, 5, 27 | 13, 19, 209 |

### Second machine

Each job ran once in a run. The stamp and the server ran again as a check, and the manual quotes the first
machine's. The inputs of the slices were on tmpfs, and each commit read histories of its own generator.

| Figure | 3ce8539 | 1bb9d82 |
| --- | --- | --- |
| `clock_gettime`, ns | 27.25, 27.05, 27.46 | 27.01, 27.00, 27.20 |
| `Clock::now`, ns | 26.57, 26.78, 27.03 | 27.32, 27.35, 27.55 |
| `curlew_now`, ns | 28.59, 28.15, 28.93 | 28.28, 27.99, 28.38 |
| Server, thousand basic replies a second | 536, 503, 404 | 589, 512, 416 |
| `chronyd` under that load | 119, 108, 101 | 118, 124, 90 |
| 10^9 events to npy, s | 7.52, 6.82, 10.09 | 6.75, 6.89, 7.43 |
| A 10 ms slice to npy, s | 0.89, 1.10, 1.60 | 0.90, 0.94, 0.98 |
| The same to CSV | 1.07, 1.11, 1.60 | 1.11, 1.12, 1.22 |
| Fleet audit, s (MiB) | 4.72 (211), 5.22 (198), 5.80 (192) | 6.67 (220), 7.07 (194), 7.31 (206) |
| The same with violations | 13.9 (215), 13.7 (200), 16.7 (205) | 20.2 (237), 24.0 (241), 21.2 (225) |
| Audit of 60 days, s | 0.98, 0.97, 1.41 | 0.95, 0.96, 0.96 |
| The same with violations | 20.0, 20.4, 21.3 | 23.3, 23.4, 22.9 |
| Restamp of 10^7 counters, s (MiB) | 1.84 (888), 1.93 (892), 1.89 (892) | 1.70 (329), 1.68 (321), 2.06 (323) |
| System times | 2.83 (1,057), 2.92 (1,054), 3.09 (1,057) | 2.17 (383), 2.26 (386), 2.28 (386) |
| Packets | 3.76 (1,062), 3.86 (1,059), 3.86 (1,057) | 2.46 (388), 2.58 (376), 2.75 (378) |
| Steal time of the whole run, core-seconds | 0, 0, 77 | 2, 4, 7 |

A small `restamp` showed 20 MiB on both commits. That is an upper limit, because a child inherits the measuring script's peak.

Only 1bb9d82 ran the rest. The kernel network ran `idle --warmup 110 --duration 50` with seeds 1 to 3. The packet
benchmark and then both `sort` jobs, from tmpfs, ran during its warm-up. The NTS benchmark followed them, with
five daemons of each kind and 50 scored seconds, so it ran while the kernel network was scored.

| Figure | Runs |
| --- | --- |
| Capture merge, discarded; to a file, s | 0.86, 0.88, 0.83; 1.86, 1.74, 1.72 |
| `mergecap`, likewise | 7.62, 8.03, 7.66; 9.69, 9.63, 9.61 |
| `sort -m`; in one pass, s | 31.4, 30.8, 30.1; 6.6, 6.4, 6.2 |
| `convert_system_time()` and a clock read (with a declared slew), ns | 748 (803), 753 (766), 750 (802) |
| Its median half width (p99), us | 2.19 (4.44), 2.20 (4.34), 2.23 (4.42) |
| The same with a declared slew | 0.32 (0.72), 0.31 (0.64), 0.32 (0.70) |
| `convert_system_times()` (with a declared slew), million a second | 78 (83), 86 (89), 84 (86) |
| Median bound with plain NTP (added by NTS), us | 8.29 (0.40), 8.81 (0.69), 9.14 (0.83) |
| `curlewd`'s CPU time for an exchange, likewise | 96 (8), 103 (17), 112 (15) |
| `chronyd`'s | 186 (23), 214 (21), 226 (18) |
| Idle kernel network, Curlew's median bound (p99.9 error), us | 10.0 (0.8), 10.2 (0.7), 10.8 (0.9) |
| `chronyd`'s | 10.3 (3.0), 11.4 (3.5), 11.3 (4.1) |
| Tuned `chronyd`'s | 6.7 (3.4), 7.9 (5.2), 8.7 (4.1) |

On the kernel network, every answer of all three was within 50 us and held true time.

### Profiles before 1bb9d82

These were not repeated. About 70% of an idle daemon's time was in the kernel. The daemon's own code took about 70% of a
simulated exchange: the estimator 34%, polling 17%, packets 10%, and the host and its page 9%. The world model, the server
queues and the scorer took 26%.

## 0.3.0 against 0.2.0

3ce8539 and 57bdcb1 ran alternately, three times each, on one idle virtual machine with 32 AMD EPYC
cores. Figures are in run order. To shorten a run, the daemon had one window of 25 s after 30 s of
warm-up, the writer ran for 10 s during that warm-up, and each server load ran once, for 2 s. A merge
figure is the median of three consecutive measurements.

`curlew_now` takes 1.6 ns less and `Clock::read` 2 ns less. The daemon takes a fifth more CPU time and
memory. The simulation takes a tenth more time for each exchange, and a quarter more memory. Batch
conversion, the writer, the merge and the server are within the spread of the runs.

| Figure | 3ce8539 | 57bdcb1 |
| --- | --- | --- |
| Ordered counter read, ns | 22.03, 21.91, 21.95 | 22.27, 21.95, 22.02 |
| `clock_gettime`, ns | 27.78, 27.22, 27.10 | 27.17, 27.16, 27.15 |
| `Clock::now`, ns | 27.13, 26.49, 26.80 | 26.22, 26.25, 26.15 |
| `curlew_now`, ns | 28.98, 28.72, 28.38 | 27.26, 27.14, 27.06 |
| `Clock::read`, ns | 34.68, 34.85, 34.46 | 32.57, 32.64, 32.76 |
| Capture and conversion, ns | 12.30, 12.30, 12.20 | 12.25, 12.26, 12.27 |
| AVX2 conversion, ns | 0.95, 0.95, 0.92 | 0.93, 0.93, 0.96 |
| Scalar conversion, ns | 3.11, 3.04, 3.02 | 2.84, 2.83, 2.84 |
| 32 threads, share of linear | 0.95, 0.98, 0.95 | 0.97, 1.00, 0.98 |
| `append_stamp`, p99.99, ns | 310, 371, 400 | 190, 361, 401 |
| Largest loss of a killed writer, ms | 20, 20, 20 | 20, 20, 20 |
| `append_stamp` in Python, us | 1.11, 1.22, 1.33 | 1.14, 1.13, 1.17 |
| Daemon, % of a core | 0.101, 0.106, 0.102 | 0.124, 0.124, 0.114 |
| `chronyd` beside it | 0.123, 0.123, 0.123 | 0.121, 0.131, 0.124 |
| Their ratio | 0.83, 0.86, 0.83 | 1.03, 0.95, 0.92 |
| Daemon's private memory, MiB | 0.90, 0.90, 0.90 | 1.11, 1.11, 1.10 |
| First answer, median of 20, ms | 39.8, 38.5, 39.2 | 41.8, 41.4, 38.7 |
| Server, thousand basic replies a second | 431, 534, 427 | 487, 512, 463 |
| With one thread | 135, 154, 144 | 156, 152, 135 |
| `chronyd` under that load | 121, 122, 114 | 118, 126, 110 |
| Server, interleaved | 310, 349, 304 | 284, 375, 320 |
| `chronyd`, interleaved | 69, 72, 63 | 90, 75, 78 |
| Server's drops of 20,000 polls in step | 0, 0, 0 | 0, 0, 0 |
| `chronyd`'s drops | 16,201, 15,748, 15,376 | 16,871, 15,700, 15,669 |
| Merge of 10^8 binary events, s | 1.31, 1.33, 1.33 | 1.36, 1.31, 1.33 |
| Its memory, MiB | 330, 338, 342 | 329, 336, 337 |
| The same from CSV, s | 2.29, 2.33, 2.23 | 2.28, 2.18, 2.16 |
| Storm, million exchanges | 727 | 773 |
| Wall time, s | 29.0, 29.9, 28.2 | 35.7, 34.0, 34.3 |
| CPU time, s | 889, 909, 868 | 1,096, 1,055, 1,064 |
| Million exchanges per second and core | 0.78, 0.76, 0.81 | 0.68, 0.71, 0.70 |
| Memory, MiB | 877, 876, 865 | 1,098, 1,098, 1,098 |
| Steal time of the whole run, core-seconds | 11, 19, 6 | 15, 3, 4 |

### 57bdcb1 alone

These ran on a second machine of that kind, and are sorted unless they come from the packet benchmark.
The packet, NTS and `sort` benchmarks ran at the same time. The inputs of `sort` and of the slices were
on tmpfs.

| Figure | Runs |
| --- | --- |
| `convert_system_time()` and a clock read (with a declared slew), ns | 880 (850), 754 (836), 733 (794) |
| Its median half width (p99), us | 2.24 (8.20), 2.25 (4.31), 2.18 (4.52) |
| The same with a declared slew | 0.31 (0.62), 0.30 (0.63), 0.32 (0.85) |
| `convert_system_times()` (with a declared slew), million a second | 71 (82), 72 (71), 84 (83) |
| 10^8 binary events to CSV; from CSV, s | 1.28, 1.28, 1.64; 2.16, 2.17, 2.38 |
| `sort -m`; in one pass, s | 26.6, 26.6, 43.2; 5.9, 6.2, 6.3 |
| 10^9 events to npy, s | 6.74, 6.75, 7.61 |
| A 10 ms slice to npy; to CSV, s | 1.01, 1.10, 1.32; 1.19, 1.20, 1.21 |
| Capture merge, discarded; to a file, s | 0.90, 0.91, 0.91; 1.83, 1.87, 1.96 |
| `mergecap`, likewise | 8.25, 8.32, 8.42; 9.77, 10.01, 10.19 |
| Fleet audit; with violations, s | 9.01, 9.11, 9.39; 22.5, 22.7, 23.5 |
| Audit of 60 days; with violations, s | 1.38, 1.39, 1.59; 22.7, 22.9, 23.1 |
| Restamp of 10^7 counters, s | 6.57, 6.68, 7.13 |
| System times; packets, s | 7.41, 7.54, 7.75; 8.33, 8.50, 8.74 |

Against 0.2.0's figures below, from other machines, a large `restamp` takes two to three and a half
times as long in a quarter of the memory, the fleet audit 1.5 times as long, and a slice to npy 1.4
times. These were not timed alternately or profiled.

One NTS run had five daemons of each kind and 50 scored seconds. NTS added 0.85 us to a median bound of
12.1 us, 25 us to `curlewd`'s 171 us of CPU time for an exchange, and 13 us to `chronyd`'s 212 us.

### Upgrade

A 0.2.0 daemon was replaced by 57bdcb1's under a Python reader with 0.2.0's library, on a saturated
machine. Of 13.6 million reads none was wrong, backward or unanswered, and the new daemon resumed from
the old calibration. Both releases gave identical output for 0.2.0's stamp file and for the exports of
its result store, the same audit shares for its history, and equally many answers for its traces.
0.2.0's `curlewctl status` refuses the new daemon's status file, and asks for an upgrade.

### Not measured again

0.2.0's manual also had these figures. Eight 4-core machines merged eight cached slices of 10^9 events
in 2.6 s, 7.2 times as fast as one. Slicing added about 0.3 s, and a slice from a cold disk took 6 to 13 s.
CSV took three to four times as long if one file had 44% of the events or the files were consecutive. The
merge's peak memory on any input was 443 MiB. A day's history of 4,000 hosts was 84 GB. A simulated
exchange took about 5,700 instructions, and the estimator 60% of the time.

## 0.2.0 against 0.1.0

f5e9f0d and the later code ran alternately on idle virtual machines with 32 Zen 3 cores, three times
each on one machine. Figures are in run order, and a semicolon separates machines. The physical hosts
are shared; steal time is in core-seconds. b90c430 is a876f9d with one change to the offset vote.

The stamp and the daemon's ratio to `chronyd` are unchanged. `curlew_now` and `Clock::read` cost 1.2 and
1.4 ns more. The merge takes a quarter less time, and the simulation 1.4 times as much for each exchange.

### Stamp, daemon, server and merge

| Figure | f5e9f0d | a876f9d |
| --- | --- | --- |
| `Clock::now`, ns | 27.0, 26.5, 26.5; 27.0, 26.6, 26.2 | 26.8, 29.0, 26.7; 26.6, 26.6, 26.5 |
| Over an ordered counter read | 1.22, 1.21, 1.20; 1.23, 1.21, 1.19 | 1.21, 1.28, 1.21; 1.21, 1.21, 1.21 |
| Over `clock_gettime` | 0.99, 0.98, 0.98; 0.99, 0.98, 0.97 | 0.99, 1.003, 0.99; 0.98, 0.98, 0.98 |
| `curlew_now`, ns | 27.2, 27.4, 27.1; 27.6, 27.1, 27.0 | 28.4, 30.2, 28.1; 28.4, 28.5, 28.4 |
| `Clock::read`, ns | 33.1, 33.1, 32.9; 33.2, 33.1, 33.0 | 34.4, 41.4, 34.4; 34.5, 34.6, 34.5 |
| AVX2 conversion, ns | 0.93, 0.98, 0.96; 0.93, 0.92, 0.93 | 0.92, 1.28, 0.92; 0.94, 0.99, 0.98 |
| Daemon, % of a core over 40 s | 0.117, 0.108, 0.111 | 0.118, 0.135, 0.119 |
| `chronyd` beside it | 0.138, 0.121, 0.132 | 0.137, 0.146, 0.140 |
| Datagrams a second, both daemons and their servers | 23.3, 23.3, 23.4 | 23.3, 23.5, 23.2 |
| Server, thousand basic replies a second | 503, 429, 489; 550, 456, 553 | 437, 415, 419; 477, 581, 596 |
| `chronyd` under that load | 116, 122, 117 | 110, 90, 89 |
| Server, interleaved | 313, 361, 358; 353, 429, 387 | 330, 301, 291; 381, 422, 414 |
| Merge of 10^8 binary events, s | 1.77, 2.25, 1.80 | 1.34, 1.31, 1.62 |
| Its peak memory, MiB | 209, 208, 210 | 336, 332, 344 |
| The same from CSV, s | 2.91, 4.44, 2.83 | 2.26, 2.32, 3.46 |
| Its CPU time, s | 38, 44, 37 | 44, 44, 54 |
| Steal time during the merges | 0, 34, 0 | 0, 0, 72 |

Each server and merge figure is the median of three consecutive measurements. On the first machine
the server seemed 14% slower, and one conversion took 1.28 ns. `chronyd` and `clock_gettime` were
slower in those runs too, and neither result recurred on the second machine.

### Storm

| Figure | f5e9f0d | a876f9d; b90c430 |
| --- | --- | --- |
| Million exchanges | 689 | 727 |
| Wall time, s | 22.7, 26.6, 19.3; 19.4, 19.9, 18.3 | 29.2, 30.2, 41.6; 28.6, 28.0, 28.4 |
| CPU time, s | 637, 658, 590; 591, 609, 561 | 895, 925, 974; 878, 865, 867 |
| Steal time | 46, 120, 2; 3, 4, 0 | 5, 9, 252; 3, 1, 10 |
| Million exchanges per second and core | 0.95, 0.81, 1.11; 1.11, 1.08, 1.18 | 0.78, 0.75, 0.55; 0.79, 0.81, 0.80 |
| Memory, MiB | 463, 468, 465; 464, 468, 458 | 863, 870, 872; 873, 883, 872 |

The manual of 0.2.0 quoted b90c430. `simulation-cost.md` explains why the target of 1.5 is missed.

### The later code alone

| Figure | Commit | Runs |
| --- | --- | --- |
| `convert_system_time()` and a clock read, ns | a876f9d | 777, 734, 731 |
| Its median half width (p99), us | a876f9d | 2.22 (4.32), 2.22 (4.34), 2.23 (4.25) |
| The call with a declared slew, ns | a876f9d | 760, 783, 765 |
| Its median half width (p99), us | a876f9d | 0.31 (0.63), 0.31 (0.59), 0.32 (0.62) |
| 10^9 events to npy, s | a876f9d | 7.52, 7.04, 6.97 |
| A 10 ms slice to npy (to CSV), s | a876f9d | 1.41 (1.44), 0.75 (1.00), 0.81 (1.05) |
| 10^8 events to npy (on tmpfs), s | b90c430 | 0.87 (2.61), 0.95 (2.52), 1.26 (2.95) |
| The same to CSV (from CSV), s | b90c430 | 1.28 (2.22), 1.27 (2.22), 1.28 (2.22) |
| `sort -m` (in one pass), s | | 43.8 (6.3), 29.6 (6.1), 30.2 (8.4) |
| `append_stamp` for 20 s, p99.99, ns | b90c430 | 541, 411, 541 |
| Fleet audit (with violations), s | b90c430 | 6.3 (17.4), 5.9 (14.5), 5.3 (15.6) |
| Audit of 60 days (with violations), s | b90c430 | 1.02 (21.0), 1.09 (20.9), 1.00 (26.1) |
| Restamp of 10^7 counters (with a declared slew), s | b90c430 | 1.94 (2.04), 1.77 (1.80), 1.89 (2.37) |
| System times, likewise | b90c430 | 2.81 (3.11), 2.63 (2.67), 2.81 (2.61) |
| Packets, likewise | b90c430 | 4.11 (4.53), 3.89 (3.68), 3.71 (3.93) |

### On an overloaded physical host

A trial of the commands, one run each, had about 2,000 core-seconds of steal time in each run. The
manual does not use it.

| Figure | f5e9f0d | 1a81efe |
| --- | --- | --- |
| `Clock::now` over an ordered counter read | 1.21 | 1.32 |
| AVX2 conversion, ns | 0.96 | 1.71 |
| Daemon over `chronyd` | 0.82 | 0.86 |
| Server over `chronyd` | 1.06 | 1.05 |
| Storm, million exchanges per second and core | 0.29 | 0.32 |
| Binary merge (from CSV), s | 11.9 (11.3) | 9.2 (20.0) |

### Earlier measurements

These were not repeated on the commits above.

Before the first release, storm with 40,000 hosts took 10.5 times the time and 9.5
times the memory of 4,000 hosts.

#### The stamp

A read gained two steps: it tests whether the writer has exited, and it records itself for the stamp
writer. Together they cost 0.6 ns on Zen 3 at d0cb42c, and nothing measurable in the runs above.
Variants of the first were timed alternately in one loop on a loaded Zen 5, and none was faster:

| Variant | Median ns, three runs |
| --- | --- |
| No test | 27.41, 27.02, 26.80 |
| A separate branch (kept) | 27.35, 27.02, 26.80 |
| One branch for the head and the flag | 28.13, 27.51, 27.23 |
| The segment's address computed before `lfence` | 27.83, 27.44, 27.15 |

One run of the benchmark on that machine, before the record moved ahead of the validation, gave 1.31
ordered reads and 0.93 of `clock_gettime`. AVX-512 conversion took 0.40 ns there.

#### The daemon

On the loaded Zen 5 the daemon took 0.146% of a core (0.118 to 0.214) and `chronyd` 0.140% (0.109 to
0.210). 71% of the daemon's samples were in the kernel: 31% under `ppoll`, 25% under `sendmmsg`, 5%
under `recvmmsg` and 4% under `fsync`. Buffering nonces, or omitting the read that finds the error
queue empty, would each save about 1% by that profile, and neither was done.

#### Other commands

On the same machine, `curlewctl now` and `status` took 7 ms, a replay of 192,081 rows 145 ms, a report
on 4,000 hosts 40 ms and `Clock.now()` in Python 0.92 us.
