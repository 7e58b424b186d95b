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

## After release 0.5.0

The target was a third of 0.5.0's CPU time on storm. **The result was 0.67, and is about 0.83 since a review [reverted one change](#the-steady-window-reverted) and [cut the memory](#memory).** The tables of CPU time precede that review. The bound's redesign had reached 0.91.

| Run, side by side on a loaded Zen 5 | 0.5.0 | After the redesign | Now |
| --- | --- | --- | --- |
| Storm, 4,000 hosts, four threads, one run | 1,818 s | | 1,217 s: 0.67 |
| Its peak memory | 0.97 GB | | 2.6 GB |
| Storm with 8 hosts and no others, one core | 1 | 0.91 | 0.69 |
| Instructions for each exchange, with 4 hosts | 15,900 | 11,600 | 8,400 |
| `storm-realistic-short`, 24 hosts | 1 | 0.94 | 0.76 |
| The same with `--declare 0.94 --route-floors` | 1 | 0.96 | 0.79 |
| `relays-realistic`, 24 hosts | No relays | 1 | 0.78 |
| The first 12 minutes of `twelve-sites`, 300 hosts | No relays | 1 | 1.32 |

The last column includes load shedding, which adds about 450 instructions to an exchange. Its background hosts have a fixed cost that dominates
a small sample of a large fleet: with 100 hosts, the last row was 0.89 before that change and 1.88 after it.

| Alternating runs on 32 idle cores, CPU seconds | 0.5.0 | Now | Ratios | Share of the cores' time in use, 0.5.0 and now |
| --- | --- | --- | --- | --- |
| Storm, 1,000 hosts | 615, 608, 559 | 420, 394, 360 | 0.68, 0.65, 0.64 | 92%, 87% |
| `storm-realistic-short`, 256 hosts | 389, 392, 394 | 304, 305, 278 | 0.78, 0.78, 0.71 | 80%, 78% |
| The same with `--declare 0.94 --route-floors` | 767, 750, 710 | 665, 632, 606 | 0.87, 0.84, 0.85 | 71%, 73% |

The threads' finishing times within an epoch were not measured.

### Changes

Each figure is CPU time over that of the previous version, with both on one core at the same time. Only the fifth row changes a score.

| Kept | Storm | Realistic, declared |
| --- | --- | --- |
| The window moves without a copy of each round's exchanges; the fourth row replaced this | 0.96 | 0.98 |
| Each increment of an exchange is computed once. The vote ranks in registers, a replay skips the verdicts, and the search of the drift's hull starts at the last result. | 0.93 | 0.97 |
| Vectorized likelihoods, no hopeless pairs for the baseline, and no repeated checks of paths and local references | 0.95 | 0.97 |
| The log's exchanges in one array | 0.975 | 1.01 |
| A steady window moves by three steps | 0.89 | 0.97 |
| One copy of an exchange in the timekeeper, no draw for a certain delivery, a cached holdover stream | 0.975 | 0.98 |
| The window keeps its buffer, which saves a tenth of the memory | 0.98 | |

| Not kept | Ratio | Reason |
| --- | --- | --- |
| Every window moves by 60 s, with the next row | 0.91 | See below |
| No selection among up to six exchanges of a merged round | 0.99 | Changes scores |
| Profile-guided optimization | 0.986 | |
| The interleaved state swapped field by field | 23 instructions | Harder to read |

### The steady window, reverted

A move replays one and a half windows, so at eight moves each exchange was folded ten times: a fifth of all instructions.

| Step of the 3-minute window | Answered, 150 declared traces of the search | Availability, 300 swarm scenarios |
| --- | --- | --- |
| 22.5 s | 71.272% | 79.968% |
| Always 45 s | 71.246% | 79.900% |
| Always 60 s | 71.178% | 79.879% |
| 67.5 s while steady | 71.270% | 79.976% |
| 90 s while steady | 71.270% | 79.972% |

The means made a fixed 45 s look free. But from 40 s on, `RestartBehindAQueueDoesNotShortenTheHoldover` lost answers: behind a new queue, the oldest
exchanges are the only good ones. So the window took the long step only if the exchanges that remain are as good as those that it drops. With 90 s,
it would be shorter than the 110 s for which a server's best limit counts.

The bound stayed proved, because the rule only selected a later start, and the replay of any part of a log holds.

| Check | 22.5 s | 67.5 s while steady |
| --- | --- | --- |
| Within 50 us, 120 random scenarios | 92.85% | 92.87% |
| Bound within 50 us, 80 declared ones | 76.38% | 76.46% |
| Availability, 1,000 swarm scenarios | 79.105% | 79.093% |

No scenario lost 5 points or failed, and 450 seeds of the search's four families had no wrong answer.

**A review reverted it, because contradictions came later or never.** A shorter window has fewer earlier intervals and wider rate limits to contradict, and the comparison at a move ran a third as often.
An undetected violation raises no alarm, and the history then refines with its intervals. Each row has 600 scripted traces for each kind of fault, with the same exchanges for both steps.

| Traces | Measure | 22.5 s | 67.5 s while steady |
| --- | --- | --- | --- |
| 3,000 outside the fault model: three to six servers that ramp, false declarations, or an oscillator outside its envelope | With a contradiction | 1,275 | 1,262 |
| | Missed by this step alone, although answers were wrong | 1 | 10 |
| | Found later than with the other step | 38, by up to 60 s | 84, by up to 36 s |
| | Seconds with a wrong answer | 116,554 | 115,412; up to 51 more in one trace |
| 1,200 with an outage or a 3 ms detour | Answered seconds | 58,521 | 58,200; up to 5 fewer in one trace |
| 600 with three silent servers and one liar | Answered seconds | 272,784 | 272,324; up to 22 fewer in one trace |
| | Longest window | 264 s | 295 s |

The last row exceeds 3 minutes because a window does not move if that would end the bound.

### What stands in the way

A bare loop of delays, limits and a vote takes 33 ns for each exchange, and storm takes 1,590. The target is 780, or about 4,100 instructions.

| Part | Instructions for each exchange |
| --- | --- |
| The bound, the estimate and their glue | 3,040 |
| World model, event loop, queues and scorer | 1,620 |
| Polling | 1,410 |
| Host, leap seconds and page | 1,260 |
| NTP client and server | 810 |
| The C library and start-up | 260 |

**With a free estimator, 5,400 instructions would remain, which is 0.43 of 0.5.0.** Time follows the instruction count: an exchange costs about the same
with 8 hosts and with 4,000, no function has 8% of the profile, and the compiler's own profile gains 1.4%. The run uses no disk or network to speak of. The
estimate of a fifth assumed 650 ns for the daemon's code, but polling, the host and the NTP client alone take about that. A third needs a daemon
that does less for each exchange in every layer, or a warmup that does not run it.

### Memory

The window's log had 120 bytes for each exchange, and was up to 0.5 MB in fast polls. With 400 hosts, half of them behind a full queue, 0.5.0 peaks at
125 MB, the log with a vector for each round at 208, and the array at 291. The array's growth leaves holes in the heap, and a long step delays the merging.

The log now has exchanges of 72 bytes in a deque, whose blocks have one size. With the same scores, that took the peak from 265 to 178 MB for 4% more CPU time.

| Peak memory, one run each on a loaded machine | 0.5.0 | Array, long step | Deque, step of an eighth |
| --- | --- | --- | --- |
| Storm, 4,000 hosts, MiB; the target is 2,048 | 943 on 4 threads | 2,554 on 4 threads | 1,909 on 8 threads, 2,042 on 32 |
| A daemon with six servers at 8 polls a second, private KiB in 330 s; the target is 4,096 | 1,596 | 2,176 | 1,656 |

Storm has almost no margin. At its peak a host has about 0.5 MB, of which the epoch's plan takes 139 KB, the logs' exchanges 83 and their rounds 32. A host with liars has two estimators.
One malloc arena for all threads saved a sixth with 300 hosts, but took 65% more CPU time.
