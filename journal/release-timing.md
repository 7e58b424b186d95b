# Timing against the first release

f5e9f0d and the later code ran alternately, three times each, on an idle virtual machine with 32 Zen 3
cores. The later code was ea55f27 for the server and the merge, and d0cb42c for the rest.

| Figure | f5e9f0d | Later |
| --- | --- | --- |
| `Clock::now`, ns | 26.9, 27.1, 26.7 | 27.4, 27.5, 28.0 |
| Over an ordered counter read | 1.22, 1.23, 1.21 | 1.25, 1.25, 1.27 |
| Over `clock_gettime` | 0.99, 0.99, 0.99 | 1.01, 1.02, 1.03 |
| `curlew_now`, ns | 27.3, 27.3, 27.2 | 28.5, 28.4, 28.8 |
| `Clock::read`, ns | 33.3, 33.6, 33.0 | 32.5, 32.6, 32.9 |
| AVX2 conversion, ns | 0.93, 0.93, 0.94 | 0.93, 0.92, 0.93 |
| Daemon, % of a core over 40 s | 0.108, 0.110, 0.109 | 0.114, 0.109, 0.101 |
| `chronyd` beside it | 0.126, 0.127, 0.133 | 0.127, 0.125, 0.126 |
| Server, thousand basic replies a second | 439, 448, 456 | 487, 454, 423 |
| The same, interleaved | 393, 338, 270 | 317, 317, 306 |
| Merge of 10^8 binary events, s | 1.74, 1.75, 1.75 | 1.32, 1.26, 1.35 |
| The same from CSV | 2.93, 2.81, 2.74 | 2.39, 2.33, 2.53 |
| Its CPU time, s | 38, 37, 37 | 45, 44, 47 |
| Storm, million exchanges | 689 | 727 |
| Wall time, s | 19.3, 20.3, 19.9 | 31.5, 31.0, 31.5 |
| CPU time, s | 588, 613, 607 | 909, 917, 912 |
| Million exchanges per second and core | 1.12, 1.06, 1.08 | 0.72, 0.73, 0.72 |
| Memory, MiB | 463, 461, 469 | 1,212, 1,210, 1,224 |

The runs of d0cb42c waited 27 to 45 core-seconds for the physical host, and those of f5e9f0d 4 to 9.
Storm at ea55f27 reached 0.78, 0.72 and 0.82. `estimator-speed.md` has its profile.

Storm with 40,000 hosts was not repeated. Before the first release it took 10.5 times the time and 9.5
times the memory of 4,000 hosts.

## The stamp

A read gained two steps: it tests whether the writer has exited, and it records itself for the stamp
writer. Together they cost 0.6 ns on Zen 3. Variants of the first were timed alternately in one loop on
a loaded Zen 5, and none was faster:

| Variant | Median ns, three runs |
| --- | --- |
| No test | 27.41, 27.02, 26.80 |
| A separate branch (kept) | 27.35, 27.02, 26.80 |
| One branch for the head and the flag | 28.13, 27.51, 27.23 |
| The segment's address computed before `lfence` | 27.83, 27.44, 27.15 |

One run of the benchmark on that machine, before the record moved ahead of the validation, gave 1.31
ordered reads and 0.93 of `clock_gettime`. AVX-512 conversion took 0.40 ns there.

## The daemon

On the loaded Zen 5 the daemon took 0.146% of a core (0.118 to 0.214) and `chronyd` 0.140% (0.109 to
0.210). 71% of the daemon's samples were in the kernel: 31% under `ppoll`, 25% under `sendmmsg`, 5%
under `recvmmsg` and 4% under `fsync`. Buffering nonces, or omitting the read that finds the error
queue empty, would each save about 1% by that profile, and neither was done.

## Other commands

On the same machine, `curlewctl now` and `status` took 7 ms, a replay of 192,081 rows 145 ms, a report
on 4,000 hosts 40 ms and `Clock.now()` in Python 0.92 us.
