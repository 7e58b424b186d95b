# CI time

## Problem

CI must finish in 90 minutes on two cores. It compiles or analyzes about 300 source files up to six
times: release, a clone, clang-tidy, ASan, TSan and the fuzzers. In two sample files, parsing alone
took 2.4 to 3.5 s and clang-tidy 8 s, whatever the file's size. That extrapolates to about 190
CPU-minutes; the whole was not measured.

## Options

| Option | Result |
| --- | --- |
| `-O0` under the sanitizers | 2.4 s against 2.6 s, and 4.7 s against 7.6 s, on the two files. Rejected: the tests would run slower. |
| Fewer clang-tidy checks | The most expensive one is 9% of the time. Rejected. |
| Precompiled headers | Not tried. clang-tidy would still match every system header once for each file. |
| Unity builds, except for the release | Chosen. Four file-local names collided and were renamed. |

The release build stays one file at a time, so it still finds missing includes. One loss:
`misc-unused-using-decls` looks only at the main file, and sees nothing in a unity build.

## Result

One run from a fresh clone, without ccache, took 9 minutes on 32 cores that had other load.

| Stage | CPU-minutes |
| --- | --- |
| Release build | 12 |
| Tests, with their build and the clone's | 18 |
| Lint | 17 |
| Sanitizers | 27 |
| Fuzzers | 8 |

The system tests mostly wait. On two cores they run one at a time, in 12 minutes.

## At 0.2.0

One measurement of each stage, on 32 cores with a load average of 15 to 25. ccache was warm for the
release build, which takes 25 CPU-minutes without it.

| Stage | Seconds | CPU-minutes |
| --- | --- | --- |
| Release build | 7 | 1 |
| Tests | 173 | 11 |
| Lint | 69 | 19 |
| Sanitizers | 171 | 33 |
| Fuzzers | 66 | 9 |

The PostgreSQL failover test, which waits for leases, sets the length of the test stage. It now starts first.

## A unity release build

`scripts/build.sh` now makes a new build directory a unity build too. One run of each, without ccache or tests, on a loaded machine:

| | Each file alone | Unity |
| --- | --- | --- |
| CPU-minutes | 18.8 | 9.1; the tests add 6.7 |
| `simulate`, `storm` with 4 hosts, instructions | 8.13 x 10^9 | 8.10 x 10^9 |
| `simulate`, 24 hosts, CPU seconds in six pairs of runs with equal scores | 6.7 to 7.7 | 6.1 to 7.6 |

`libcurlew` is left out, so its code is byte for byte the same. In the merge, GCC stopped inlining the function that
appends an event, which cost 13% more instructions; attributes now force it. Only the package build now finds missing includes.

## Precompiled headers and concurrent stages

Two unity builds ran side by side on a loaded machine. These changes together cut 505 CPU-seconds to 397. Link-time
optimization of `curlewd` later added 21.

| Change | Gain by itself |
| --- | --- |
| Precompiled standard and fmt headers | 1.6 s for each of about 45 units, less 6 s to make them |
| No `fmt::format_to` with a run-time format | It instantiated 100 KB of fmt in `host`. Clang can now link the shared fmt, so its builds no longer need the header-only one. |
| Error construction out of line and cold | Not measured alone |
| `-O1` for nine libraries that run once for each command | About 25 s, less their share of the first row |
| `-O2`, `-Os` or a larger GC heap for `daemon` | Within the noise. Rejected. |

`simulate` took 1.74 to 1.93 CPU-seconds on one input, against 1.81 to 1.91. The tests add 300 CPU-seconds, and the ASan
build with its tests' code takes 860.

Before these changes, the stages took these CPU-minutes, with a partly warm ccache: build 13, tests 27, lint 25,
sanitizers 46 and fuzzers 11. On two cores that is an hour, and the system tests, which run one at a time there, mostly
wait for another 20 minutes. `.ci/run` therefore lints and builds the sanitized programs at low priority during the
tests. The sanitized tests still run alone, because they have timeouts.
