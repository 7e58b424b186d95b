# The estimator's cost for each exchange

## Problem

The window estimate, the delay floors, the route tracker and a 10 KB calibration saved every 10 s
made `simulate` about 0.6 times as fast as f5e9f0d, which already missed the target of 667 ns an
exchange. No constant and no decision of the algorithms was allowed to change.

## Method

The machine (Zen 5) had a load of 40 to 90 on 32 cores and no hardware counters, and one binary took
from 690 to 1,270 ns an exchange. Versions were therefore pinned to **the same core at the same
time**, on two or three cores. Two copies of one binary then agree within 0.4%; code layout still
moves a build by about 1%. The input was storm with 20 hosts and no background hosts. Every version
below gave a score whose JSON was identical to its predecessor's, apart from the run's ID and start.

Profiles were `perf record` with `-g1`, attributed through inlined frames with `addr2line -i`, at 20,
128, 500 and 4,000 hosts. A larger fleet adds 1.5 points each to `malloc` and copies, the histograms
and `estimate_wait`, and changes little else: an epoch has 384 exchanges for each load of a host.

## Changes kept

Each figure is CPU time over that of the version before it.

| Change | Ratio |
| --- | --- |
| One resize of the buffer for each list of numbers that is encoded | 0.976, 0.970, 0.983 |
| `select_min` and `select_max` by value in the point estimate | 0.970, 0.974, 0.963 |
| The offset window in two vector lanes, with an early end (done together) | 0.935, 0.933, 0.938 |
| `round_to_duration` with `copysign` | 0.998, 0.994, 0.993 |
| The vote tries its ranked ends first, and `Interval` selects by value | 0.965, 0.964 |
| That selection without a copy of the intervals | 0.989, 0.988, 0.994 |
| The route tracker computes a median only where a step can start | 0.997, 1.000, 0.989 |

The product is 0.84. Most of it is mispredicted branches: where its arguments are members, GCC 12
compiles `std::min` to a branch between two addresses.

## Changes not kept

| Change | Ratio | Reason |
| --- | --- | --- |
| Flags against jump threading, or for more if-conversion | 0.99 each | Within layout noise |
| `-mstringop-strategy=libcall` | 1.00 | |
| `-march=x86-64-v3 -mtune=znver3` | 0.951, 0.966 | Not portable |
| `-fno-tree-vectorize` | 0.99 on one version, 1.02 on another | |
| `minsd` and `maxsd` in assembly | 1.007, 0.998 | The branches that mattered were gone |
| That, throughout the floors and the poll policy | 1.004, 1.011 | |
| `std::views::iota` for the two directions | 1.00 | |
| A block's quantiles without branches | 0.993, 0.997 | Harder to read |
| The simulated disk reuses a deleted file's buffer (500 hosts) | 0.995 | 10 KB more for each host |
| Copying an interval's ends separately, against a store-forwarding stall | 1.02 | |

Caching `find_floor` was not tried: it has 1.2% of the profile, and each call follows a change of
its store. `update_errors_us` has under 0.6%.

## Roofline

Cachegrind, four hosts for eight hours without faults. The counts include start-up, and count a
`rep movsb` once for each byte, which adds about 250 to the last two rows.

| Version | Instructions for each exchange | Branches |
| --- | --- | --- |
| f5e9f0d | 4,710 | 411 |
| Before these changes | 6,700 | 907 |
| After | 6,060 | 850 |

667 ns are about 2,200 cycles, so the target needs 2.6 instructions a cycle from each of 32 virtual
cores. An exchange is one dependency chain, from the random delay through the timestamps to the
comparisons with each minimum, and those comparisons are unpredictable.

What remains is flat. No source file has more than 5% of the time and no line more than 2%. The
bound has about 24%, the point estimate 18%, the host and the protocol 17%, saves 7%, the route
tracker 4% and the bench 27%. A further gain needs fewer operations by design: one summary of a
path's lowest delays instead of the five that the floors, the drift limits, the route tracker, the
poll policy and the estimate each keep, or saving the stored exchanges less often.
