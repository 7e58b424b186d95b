# Where the time goes

The main job is a live run of 40,000 daemons. It ran six times on a cluster. The [last run](#the-sixth-table) was valid on 320 cores, of which it used 111.

## The question for a cluster

On one machine, 1,000 daemons of `twelve-sites` keep 8 cores 88% busy. That cannot show what 40 shards do to each other: each holds a different site,
they share 20 servers, and all wait for the slowest warmup. Does the whole fleet of 40,000 run validly on 320 cores, and which phase and which machines are last?

## The first table

The main job at full size is `curlew-bench live` with the 40,000 daemons of `twelve-sites`, here on 40 virtual machines of 8 cores, with three PostgreSQL stores
(e6ee6282, seed 7101, `--duration 10m`). The machines' speeds differ by up to a factor of two, and their network is a tunnel that uses their cores.
Each sampled `/proc/stat` and its network counters once a second.

The warmup is 10 minutes instead of 4 hours. A first attempt with 4 hours was stopped after 115 s: the fastest machine had done 60% of it and the slowest 7%, so it would have
taken 27 minutes and passed the start timeout.

**The run took 850 s against a limit of about 690 s, and was invalid.**

| Phase | Limit, and how it is counted | Finished at: half, 90%, last (s) | Share of the cores up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Warmup in virtual time | 19 s: its 6,050 core-seconds on 320 cores | 21, 45, 71 | Computing 36%, stolen 6%, waiting for other shards 58% | More work. A shard had 1,000 consecutive hosts, so five machines had `east3`, whose hosts have nine votes and two PTP servers. One other was slow. |
| Hand-over and scored run | 664 s of real time. A bare exchange between 1,000 processes and one echo thread takes 60 us, so the 767,000 exchanges a second need 46 cores. | 731 on all | Computing 27%, kernel and sending 38%, stolen 13%, disk 1%, idle 21%. That is 207 cores, 4.5 times the limit. | None can be late, but packets were: see the next row. |
| One reply | No delay that the bench adds | | | 24% were over 1 s late, and the worst 267 s. The busiest machines were at 93% and the idlest at 44%. All 1,000 daemons of a machine restarted at once, up to 52 s late. |
| Merge check, and reading the score | About 5 s, to read the run's batches once | 803, 826, 850 | Computing 3%, kernel and sending 5%, stolen 3%, waiting for the stores 88% | Waiting. Every shard reads all 4,880 batches, one round trip each, from three stores on the same machines. |

Every interval held true time, and none of 93 billion stamps went backward. The run reported two lost calibrations, both on a machine whose restarts were tens of seconds late.
The bench judged a load at the daemon's first status, which a daemon also writes when its load has passed the timeout of 15 s and is still pending. That is the likely cause; the logs were not kept.

So the bench mostly waited, or had a tail. The work must be spread before it is made cheaper. [The simulator](warmup-snapshots.md) has its own table.

## Changes

The CPU figures are of 1,000 hosts on 8 cores of one loaded machine, over 10 s of a run, with about 19,000 exchanges a second. They vary by about 10%.

| Change | Gain by itself |
| --- | --- |
| Shards take hosts in turns | Each machine has the same mix of sites, and 137 of the 5,500 restarts instead of none or 1,000. Only the cluster shows this. |
| A tally stores only the cells in use | Needed by the first, or each batch would hold 40,000 cells. A batch of consecutive hosts fell from 77 to 49 KB. |
| The emulators wake on a common tick of up to 10 ms, which replaces the wait for a full bundle | The bench process went from 3.2 and 3.4 cores to 1.9. About 0.9 of that is not this change: the old code started eight stamping threads, because it ignored the CPU affinity. The tick gains about 0.4. |
| Link-time optimization of the bench's daemon | The daemons went from 3.1 to 2.8 cores, in one run each. |
| A load is judged once it has ended | No lost calibration in the second run |

Not built: mapping the fault file would save the daemons about 7%, but its writers truncate it, which would raise `SIGBUS`.

## The second table

The same job with seed 7102, at 6fdc40b9. The machines got 275 to 1,260 hosts, by their speed in 90 s of the 4-hour warmup. That attempt was stopped too: with the same mix of hosts,
the fastest machine had done 26% and the slowest 6%, because its physical host took 38% of its cores.

**The run took 950 s against about 690 s, and was still invalid.**

| Phase | Limit | Finished at: half, 90%, last (s) | Share of the cores up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Warmup | 24 s | 25, 46, 58 | Computing 44%, stolen 8%, waiting for other shards 48% | Slower machines: those whose cores were stolen. |
| Hand-over and scored run | 664 s; 46 cores | 722 on all | Computing 29%, kernel and sending 39%, stolen 11%, disk 1%, idle 19%. That is 219 cores. | |
| One reply | No added delay | | | 3.3% were over 1 s late, against 24%, and the worst 113 s. Eight of the 40 shards passed the limit of 1%, and one server's machine lost 1.8% of its exchanges. Samples of single machines had up to 48% of their cores stolen. The latest restart was 1.3 s late, against 52 s. |
| Merge check, and reading the score | About 5 s | 899, 931, 950 | Computing 6%, stolen 4%, waiting for the stores 90% | **Worse than before.** A single reader takes 67 s, of which it computes 22 s on arrays of 40,000 cells. One of the three stores was on the slowest machine. |

| Share of the requests (%) | Live, 40,000 hosts | `simulate`, 8,000 hosts |
| --- | --- | --- |
| Within 50 us | 98.98 | 98.96 |
| Bound within 100 us | 53.8 | 54.3 |
| Bound within 50 us | 14.3 | 17.7 |
| The same, refined | 24.8 | 27.1 |

The last two miss the target of two points. The live hosts sent 3.21 requests a second to each server, against 3.49. Every promise held, and none of 93 billion stamps went backward.

**The total CPU time did not fall:** what the tick saves, each shard now spends on emulators and bundles for all 20 servers instead of its own site's.

## Changes before the third run

The machine for these figures was shared and itself had 10 to 40% of its cores stolen, so variants ran at the same time. For the daemon, each of eight variants had an eighth of the 1,000 hosts of one run.
The noise is about 3%.

| Change | Gain by itself |
| --- | --- |
| 2 ms of timer slack (measured with 4 ms) | 6% of a daemon's CPU time |
| The daemon maps its fault file, instead of reading it at each event | At most 7%, measured without the file |
| `SCHED_BATCH` for the daemons | None in the daemon. It keeps them from preempting the emulators, and was not measured alone. |
| The relays' emulators use the fleet's tick, instead of one of 180 us | With the previous row, the bench's context switches fell from 19,800 to 13,900 a second, and its CPU time from 1.42 to 1.28 cores. |
| All four, with 500 hosts | 3.42 to 2.90 cores, with 6% fewer exchanges |
| The daemons' nice value rises with their number, up to 19 | At nice 10, 125 runnable daemons leave an emulator 7% of a core. With 1,000 hosts on four contended cores, the worst packet was 4.8 s late against 7.5 s, in one run each. Probes were later, and both runs were invalid. |
| Not kept: no address randomization; a static C++ library and no PIE; a heap on huge pages | 4%, 5% and none. The first two weaken a packaged program for a gain near the noise. |
| Reading the score: 64 batches in a query, binary results, and merging in place | `results show` of 40 shards, 4,880 batches and three stores went from 40 s to 9 s. Its own CPU time, which is mostly the merging, went from 18 s to 3.6 s. |
| A shard verifies every copy of only its own batches | A third of the bytes at the end of a run. Only the cluster shows this. |

A lower priority could hide an overload, by moving the delay from the emulators into the daemons, where nothing measured it. So each request now reports how late the daemon read
the previous reply, and the rule of 1% applies to those reads too.

**The gap in the bounds was a bug of the bench.** It was there with 200 hosts in a valid run too: 15.8% of the bounds were within 50 us, against 19.4% simulated. The sites with a PTP server differed most.
The tunnel timed the second NTP request of a pair at the first reply's modelled arrival, but not the second `Delay_Req`, which therefore never found its host awake. With that fixed, the share was 17.2%.
A simulation that restarts every daemon at the hand-over gives 18.1%. That restart costs 1.3 points in this run of 4 minutes, and 0.3 in one of 10 minutes.
The different request rates were a wrong lead: `simulate` counts the warmup and the PTP requests, and `live` does not.

## The third question for a cluster

After these changes, a shard of 500 hosts takes 2.9 of 8 cores on one machine. The second run's worst machines had 61 to 73% of their cores stolen for 20 s at a time,
which leaves 2.2 to 3.1 cores. On one machine with about that much left, 1,000 hosts were still invalid. So 320 cores are predicted to fail again, and 640 are the smallest size that should hold.

Is the run of 40,000 valid on 80 machines of 8 cores, with shares within two points of `simulate`? Does the power loss of one of three stores lose an acknowledged batch?
How long do 80 shards take to read the score at once?

## The third table

Seed 7104, at 2d0e5029, on 80 machines of 8 cores. The 16 that run a server had 417 hosts, and the others 521. The three stores had machines of their own.

**The run took 718 s against about 685 s. It was invalid, because 1.7% of the packets of one shard were late.**

| Phase | Limit | Finished at: half, 90%, last (s) | Share of the cores up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Warmup | 18 s: 11,300 core-seconds, with every shard's copy of the relays | 21, 29, 36 | Computing 59%, stolen 3%, waiting for other shards 38% | Stolen cores |
| Hand-over and scored run | 662 s; 48 cores for 800,000 exchanges a second | 698, 699, 700 | Computing 18%, kernel and sending 24%, stolen 5%, disk 2%, idle 51%. That is 266 cores. | |
| One reply | No added delay | | | 533,000 were over 1 s late, about 0.06%, and the worst 5.1 s. Three machines had 58 to 68% of their cores stolen. |
| Reading the score | About 5 s | 715, 716, 718 | Computing 7%, kernel and sending 8%, stolen 1%, waiting for the stores 84% | 80 shards read 9,760 batches each from three stores. It took 18 s, against 228 s for half as many. |

One store lost its power for 90 s during the run, and all three lost it after the end. Each then had all 9,760 acknowledged batches, with the checksums that the shards had logged.
16.1% of the bounds were within 50 us, against 17.3% in a simulation of 10,000 hosts.

## The fourth question for a cluster

That run was invalid on one of 80 shards, whose machine had about 60% of its cores stolen for four minutes. Such machines show no steal while they only compute, but do in the first 40 s of a live run.
Is the run on the release's final code valid on the 80 of 96 machines that have the least steal in a one-minute trial?

## The fourth table

Seed 7105, at 5deacd93. In the trial, 12 of the 96 machines had 30 to 65% of their cores stolen, and were given back. The shards had 423 or 529 hosts.

**The run took 746 s against about 685 s, and was valid.**

| Phase | Limit | Finished at: half, 90%, last (s) | Share of the cores up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Warmup | 15 s: 9,900 core-seconds | 19, 26, 40 | Computing 53%, stolen 6%, waiting for other shards 41% | Slow or stolen cores |
| Hand-over and scored run | 662 s; 49 cores for 820,000 NTP exchanges a second | 704, 705, 707 | Computing 15%, kernel and sending 20%, stolen 7%, disk 1%, idle 57%. That is 222 cores, 4.5 times the limit. | |
| One reply | No added delay | | | 34,000 were over 1 s late, about 0.004%, and the worst 2.2 s. The worst read was 4.5 s late. Four machines had 60 to 66% of their cores stolen for 30 s, although the trial had not shown it. |
| Reading the score | About 5 s | 739, 746, 746 | Computing 3%, kernel and sending 3%, stolen 1%, waiting for the stores 93% | One store was down. The third of the shards that would have read it read both others. |

| Share of the requests (%) | Live, 40,000 hosts | `simulate`, 10,000 hosts |
| --- | --- | --- |
| Within 50 us | 98.93 | 98.94 |
| Bound within 100 us | 54.0 | 53.8 |
| Bound within 50 us | 16.7 | 17.7 |
| The same, refined | 26.9 | 27.7 |

Every promise held, and none of 191 billion stamps went backward. The three sites with bounds near 50 us make the whole difference: `west1` has a median of 48.8 us against 48.7, and `east2` 59.5 against 57.4.
The hand-over explains 0.3 of that one point. The rest is probably the replies' delay, because a reaction to a reply that is over 100 ms late does not find its host awake. That was not measured.

One store lost its power 270 s into the run. It was meant to return, but the same power loss had emptied a file of the start script. The other two had all 9,760 acknowledged batches, also after their own power loss.

## Changes before the fifth run

A daemon woke 38 times a second, for 16 NTP requests: at each poll, at each of a pair's two replies, and at each PTP Sync. A wake-up took 47 us, with a flat profile of cache misses.
The figures are cores of one shard, from each thread's CPU time, on 8 cores of a machine with a load of 25 to 160. Totals vary by about 10% between runs, and variants within one run by 3%.

| Change | Gain by itself |
| --- | --- |
| A reply waits for the daemon's next timer, for at most 187 ms | With 500 hosts, the daemons went from 0.87 to 0.57 cores, and from 22,000 to 9,100 wake-ups a second. The total went from 1.60 to 1.28. |
| A tick of 20 ms instead of 10 | 1.28 to 1.17 in total |
| Emulators share a thread for each 100 hosts | Not measured alone. With the previous rows, the bench's wake-ups fell from 9,600 to 4,400 a second. |
| A timer slack of 12 ms instead of 2 | 6% of a daemon's time |
| The counter table remembers its piece, and divides in 64 bits | The bench went from 0.97 to 0.83 cores, but the servers, which it does not affect, fell by 11% too. |
| The queues run the warmup's background load before the run's clock starts | The worst packet of a quiet run was 0.26 s late instead of 0.9 s. With shared threads and without this, it was 3.2 s, and the run invalid. |
| Not kept: a reply waits for at most 60 ms | 0.69 cores instead of 0.57, without a measurable loss of accuracy |
| Not kept: at least 50 ms between two wake-ups; prefetching the host's state; a heap on huge pages | 8%, 4% and 1% of a daemon's time. The first changes the poll schedule, and the others are near the noise. |
| Not built: epoll for the three fixed descriptors | Registering and scanning all descriptors is now 5% of a daemon's time. |

| 1,000 hosts for 45 s, alternately, seeds 8301 to 8303 | 45846d31 | 0cd2d07a |
| --- | --- | --- |
| All cores | 2.88, 2.70, 3.07 | 2.16, 2.39, 1.99 |
| The daemons' main threads | 1.57, 1.47, 1.74 | 1.04, 1.17, 0.95 |
| Their wake-ups a second | 37,400, 35,200, 38,200 | 14,500, 15,200, 14,200 |
| NTP requests (thousands) | 759, 745, 745 | 748, 745, 744 |
| Median bound (us) | 72.1, 72.1, 73.1 | 73.1, 74.4, 74.4 |
| Bounds within 50 us (%) | 16.2, 15.4, 14.2 | 12.7, 12.9, 10.4 |

**On one machine the gain is a quarter, and not a half.** That machine never idles, so a wake-up there has no exit from an idle state.

**The wait costs accuracy.** It changes no timestamp, but the host learns of an exchange about 0.1 s later, while its bound grows by 6 us a second. Three sites have bounds near 50 us, so that share is sensitive.
It fell by 2.5 to 3.8 points in the short runs above. In one run of 10 minutes with 500 hosts, it was 19.6% with the wait, 20.7% without, and 20.7% simulated. The median bound was 0.8 us wider, and there were 1.7% fewer NTP requests.
Fleets of under 500 hosts therefore do not wait. Nor do the relays, whose delay would add to their hosts'.

Two things had to change with it:

- The tunnel took any request within 2 ms of a read for a follow-up. Now every poll comes just after a read, so the daemon says which request is one.
- A PTP Sync overtook the response to a follow-up, so both requests of a pair gave an exchange, and hosts sent 8 to 20% fewer `Delay_Req` messages. The tunnel now restores the modelled order, which raised their number by 5 to 11% in one run.

**`curlewd` gains nothing.** Its replies cannot wait: the conversion of a kernel timestamp has a margin for slews that grows with the timestamp's age, and a follow-up must leave at once.
Its transports declare no read delay, and its system calls are unchanged. In `benchmarks/kernel_network/run.sh --hosts 3 --warmup 60 --duration 90 idle`, with seeds 1 to 3,
its median bound was 7.1, 7.2 and 9.1 us, against 7.0, 7.3 and 9.1 before. The median error was 0.6, 0.6 and 0.9 us, against 0.7, 0.6 and 0.9.

## The fifth question for a cluster

A shard of 1,000 hosts now takes 2.1 of 8 cores on one machine. That is what a shard of 500 hosts took before (2.2), with which the fourth run was valid.
Is the run of 40,000 valid on 40 machines of 8 cores, with shares within two points of `simulate`, and how many cores does it use?

## The fifth table

Seed 8201, at 0cd2d07a, on 40 machines that were not selected. The 16 with a server had 880 hosts, and the others 1,080. The three stores had machines of their own, with 4 cores each.

**The run took 806 s against about 690 s, and was invalid.**

| Phase | Limit | Finished at: half, 90%, last (s) | Share of the cores up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Warmup | 24 s: 7,800 core-seconds | 37, 87, 97 | Computing 29%, stolen 14%, waiting for other shards 57% | Slow or stolen cores |
| Hand-over and scored run | 664 s; 48 cores | 771, 776, 781 | Computing 15%, kernel and sending 21%, stolen 22%, disk 2%, idle 40%. That is 115 cores. | |
| One reply | No added delay | | | 7.2 million were over 1 s late, and the worst 15 s. Five shards and one shard's relays passed the limit of 1%, with up to 9.6%. |
| Reading the score | About 5 s | 796, 802, 806 | Computing 3%, kernel and sending 2%, stolen 3%, waiting for the stores 91% | |

Nine times as many packets as reads were late, so the emulators were starved, and not the daemons. At nice 19, the 135 daemons of a core still weigh twice as much as one thread.
The run also reported a timer that was 429 s late. No host lacked answers for that long, so the new check had probably failed to date a counter value. It now takes any changed value for an event.

## The sixth table

Seed 8202, on the same machines, with two changes that were not measured apart. The emulators raise their priority by ten levels. The machines got 592 to 1,381 hosts, by their busy and stolen time in the fifth run.

**The run took 851 s against about 690 s, and was valid.**

| Phase | Limit | Finished at: half, 90%, last (s) | Share of the cores up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| Warmup | 24 s | 36, 78, 148 | Computing 31%, stolen 16%, waiting for other shards 53% | Slow or stolen cores. The first shards waited for about 2 minutes, with `--start-timeout 4m`. |
| Hand-over and scored run | 666 s; 50 cores for 835,000 NTP exchanges a second | 821, 824, 827 | Computing 15%, kernel and sending 19%, stolen 18%, disk 2%, idle 46%. That is 111 cores, 2.2 times the limit. | |
| One reply | No added delay | | | 603,000 were over 1 s late, about 0.06%, and the worst 3.4 s. The worst read was 4.4 s late. Twelve machines had over half of their cores stolen for 30 s. |
| Reading the score | About 5 s | 839, 849, 851 | Computing 3%, kernel and sending 2%, stolen 1%, waiting for the stores 93% | |

The 111 cores are half of the fourth run's 222, but those were other machines, and twice as many shards. With the stolen time, the figures are 168 and 269. The old code did not run on these machines.
The processes' own CPU times, whose sum exceeds the busy time of `/proc/stat`, were 72 cores for the daemons, 59 for the benches, 7 for the servers and 7 for the machines' tunnels.

| Share of the requests (%) | Live, 40,000 hosts | `simulate`, 4,000 hosts |
| --- | --- | --- |
| Within 50 us | 99.55 | 99.56 |
| Bound within 100 us | 60.7 | 60.2 |
| Bound within 50 us | 19.6 | 21.2 |
| The same, refined | 36.9 | 34.1 |

The last misses the target of two points, with the live share the higher one. The cause is not known; the run of 500 hosts without a wait had the same sign. Every promise held, and none of 96 billion stamps went backward.
The hosts raised 715 `quorum_lost` alarms, and the tenth as many simulated ones 70. A rebooted host reached 50 us after 0.19 s in the median, against 0.05 s simulated.

## What stands in the way

- **Cold caches.** A daemon still wakes at each of its 14 to 20 timers a second, and takes about 70 us for each. In that time, its own code and libraries are 60%, `ppoll` 17%, receiving 11% and sending 9%, and no function exceeds 7%.
  Fewer timers need a poll schedule in which the servers' extra polls coincide. That would help `curlewd` too.
- **A datagram for each packet.** Sending and receiving in the tunnel are 0.4 of a shard's 2.1 cores. One socket and one bundle for each wake-up might halve that, but a daemon would no longer have a real socket for each server.
- **Each shard's fixed cost.** Its two stamping hosts take about 0.35 cores, half of it in `clock_gettime`. It also runs all relays.
- **Stolen cores.** In each run some machines lost 60% of their cores, and a shard cannot move a running daemon. One late shard makes the run invalid, so the mean load must stay under about half.
  They also make the warmup's tail, which is 110 of the 160 s over the limit.
- **Every shard reads the whole score.** The bytes grow with the square of the shard count. A stored sum for each shard would remove that, but is a new format.
- **The server queues differ, and the cause is not known.** The largest swell of a queue was 1.1 live and 41 to 320 simulated. A simulated sample has waits of milliseconds while two PTP servers serve TAI, and the live run has none.
  Both draw most of a queue's load from background hosts. In a live run, a pair's second request also bypasses the queue, because it arrives out of order.
