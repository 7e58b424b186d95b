# The simulation's memory, and the limit of its speed

## Problem

Storm took 1.2 GiB against the first release's 463 MiB, and ran at 0.72 million exchanges a second
and core against a target of 1.5. The guess was that the memory cost the speed. It was wrong: the
profile of 4,000 hosts on 32 threads is that of 250 hosts on two, within a point or two for each
function.

## Memory

`heaptrack` showed 125 KB for each host in the plan of an epoch. Under congestion, faster polls put
4.8 million requests instead of 1.5 million into 64 s, and every vector kept that capacity. An epoch
is now limited to 400 requests for each host, or 400,000 for a smaller fleet, whose random streams
therefore stay the same. With one calibration buffer less, the peak fell from 1,232, 1,235 and 1,250
MiB to 908, 879 and 882.

The rest is state, in KB for each host: the plan 42, two calibration files 21, the encoded
calibration 19, the delay floors 15, the stored exchanges 15, and the machine with its page 10.

## Changes

The method is that of `estimator-speed.md`, with 10 or 20 hosts. Two copies of one binary differed
by up to 2% on every core, so from the third row on each run had its own copy of the file. Those
figures are medians of 8 to 16 ratios of CPU time, which spread by about 3% each way. **Only the
first row is a clear gain by itself.** Every version had its predecessor's score.

| Kept | Ratio |
| --- | --- |
| The field encoder sizes its output, and then writes without checks | 0.980, 0.983, 0.981 |
| The estimator writes directly into the encoded calibration | 0.995, 0.995, 0.998 |
| The host copies an exchange only after a leap second | 0.988 |
| No survivor counts in a vote whose intervals have a common point | 0.999 |
| A cached oscillator segment | 0.995 |
| The delivery of a request inlined, and the next event selected by value | 0.995 |
| Each second of a server queue served in parallel, assuming an idle start | 1.003 on one thread |

On 32 Zen 3 cores the last change cut the wall time of the queues from 1.39, 1.40 and 1.26 s to 1.23,
1.83 and 0.95 s. The last five rows together cut user time from 903, 926 and 801 s to 877, 919 and
752 s, and wall time went from 30.0, 30.6 and 26.3 s to 29.2, 33.6 and 24.4 s. The second of the new
runs waited 84 core-seconds for the physical host, and the other five at most 16.

The old encoder wrote a list of numbers without its format's `write_number`, so the point estimator's
saturation missed the stored exchanges. It now applies to every number.

| Not kept | Ratio | Note |
| --- | --- | --- |
| No copies of the exchange in the route tracker and the bound | 1.000 | |
| Link-time optimization of the scorer | 1.007 | |
| Masks instead of branches: causal limits | 0.995; 1.012 later | |
| The same: route tracker | 1.019 | |
| The same: a floor's fastest sample | 1.014 | |
| The same: a delay level's block minimum | 0.984 | Within the spread |
| A block's quantiles in four vector lanes | 0.985 | Within the spread |
| The vote's ranked ends in registers | 1.000 | |
| Saturation by minimum and maximum; none for stored exchanges | 1.006; 0.991 | |
| One spare file buffer for each thread | 0.992; 0.995 with 4,000 hosts | Saves 1% of the memory |
| No prefetch of the page and the plan, 4,000 hosts | 1.015 | |
| Huge pages, 4,000 hosts for five minutes | 1.089 | |
| Higher inlining limits; instruction scheduling; `-O2` | 1.01; 1.01; 1.03 | |
| `-march=x86-64-v3` | 0.98 | Not portable |

## The limit

Time follows the instruction count, about 5,700 for each exchange. Removing a store-forwarding stall
or a mispredicted branch gains much less than its share of the profile, and a mask that adds
instructions loses.

| Part | Instructions for each exchange |
| --- | --- |
| Delay floors and path drift | 1,100 |
| Point estimate | 950 |
| Causal bound, its vote and the route tracker | 700 |
| Protocol, poll policy and publication | 950 |
| Saves and diagnostics, without their copies | 300 |
| World model, servers, queues, event loop and scorer | 1,400 |

With `--estimator mean`, the same run takes 0.40 of the time. The target is about 0.55 of it, so the
estimator would have to cost a quarter of what it does. Even a free world model and scorer would
leave 0.75. The target needs a different estimator, such as one that passes only each block's
lowest delays to the floors and the point estimate. That trades bound width and reaction time for
the speed of the bench, and was not built.

Cheaper random delays would save about 150 instructions, and change every regression scenario's
stream. They were not built either.

## The stamp

`Clock::now` over `clock_gettime`, on the idle Zen 3 machine. No variant was kept: removing a step
gains nothing, and almost the same reader measured 1.02 in an earlier build, so code layout probably
decides the last 2%.

| Variant | Three runs |
| --- | --- |
| The reader | 1.00, 0.99, 0.98 |
| Without recording the stamp | 1.01, 1.00, 1.00 |
| Without recording the page | 1.00, 1.01, 1.01 |
| Without the test for an exited writer | 1.00, 1.00, 1.00 |
| The 1 ms check one addition earlier | 1.02, 1.04, 1.03 |
| Plain loads, which are a data race | 1.01, 1.00, 1.00 |
| The last two together | 0.97, 0.96, 0.97 |

## After release 0.3.0

The method is that of `estimator-speed.md`, on a loaded Zen 5. Figures are ratios of CPU time on two
cores. Every version had its predecessor's score, except for the last row.

| Kept | Work | Ratio |
| --- | --- | --- |
| No contents for a save that is overwritten before the host's next fault; two stalls removed | Storm, 30 hosts | 0.939, 0.930 |
| Those, a bit filter before the search for an unplanned request's wait, and `nth_element` in the acquisition | 2,000 hosts, 20 quiet minutes | 0.915, 0.911 |
| Link-time optimization of the polling library, which had been left out | Storm, 30 hosts | 0.970, 0.963 |
| The default inlining limits, for a quarter less build time | The same | 1.013, 1.002; 0.997, 1.000 |
| The acquisition refits only when a 32nd of its exchanges are new | Swarm 79, 100 scenarios, one run | 0.79 |

The first two rows were not timed apart. By the profile, saves took about 6%, each stall under 1%, and the
search 6% with 4,000 hosts and 2% with 60. Storm's 1,098 MiB fell to 818, with four threads.

The acquisition fitted all stored exchanges after each new one. That took a quarter of a swarm, and once it could last
110 s under congestion, scenario 1 of swarm 77 went from 4 to 30 s. It now takes 2 s. The mean share
within 50 us went from 80.11% to 80.06% in swarm 79, and from 74.74% to 74.84% in 48 declared scenarios of swarm 78.
Publishing less often during the acquisition was not built: it would widen the first bounds.

| Not kept | Ratio | Note |
| --- | --- | --- |
| Source ports with use counts and a branch-free search | 0.995, 0.996 | |
| The interleaved state copied field by field | 0.993, 0.987 | Its stalls had 4% of the profile |
| Link-time optimization of the scorer | 1.000, 0.989 | |
| `-O2` | 1.032, 1.033 | |
| `-fno-trapping-math` | 1.017, 0.996 | |
| That and `-mtune=znver2` | 0.986, 0.975 | One vendor's processors |
| `-march=x86-64-v3` | 0.977, 0.982 | Not portable |

Storm with 8 hosts takes 7,650 instructions for each exchange, against 8,140 in 0.3.0 and 9,150 in
0.2.0; these include the background load of the other 3,992 hosts. With 100 hosts no instruction has 1% of the
time. The point estimate has 23%, polling 17%, the world model 15%, packets 10%, the event loop and
queues 10%, the bound 9% and the host with its page 9%. A free bench would give about 1.25 million
exchanges a second, so the target of 1.5 needs a product that does less for each exchange.
