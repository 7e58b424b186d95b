# Where the time goes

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

## What stands in the way

- **Wake-ups.** A daemon takes 147 us for an exchange, against 45 us for a bare process in a crowd of 1,000. It wakes 2.3 times for each, and its profile is flat:
  the entries of `ppoll` and `clock_gettime` lead it, which suggests cold caches and page tables. With the emulators and servers, an exchange takes 218 us against 60.
- **Stolen cores.** A shard cannot move a running daemon, so a machine that loses 40% of its cores for a minute makes the run invalid at a mean load of 80%. Weights from the warmup did not predict which would.
- **The read of the score.** Each shard reads every batch with its own query, and decodes it into dense arrays. One query for each shard, decoded in place, should reach about 10 s. It was not built.

## The third question for a cluster

After the changes below, a shard of 500 hosts takes 2.9 of 8 cores on one machine, and one of 1,000 about 3.8. The second run's worst machines had 61 to 73% of their cores stolen for 20 s at a time,
which leaves 2.2 to 3.1 cores. On one machine with about that much left, 1,000 hosts were still invalid. So 320 cores are predicted to fail again, and 640 are the smallest size that should hold.

Is the run of 40,000 valid on 80 machines of 8 cores, with shares within two points of `simulate`? Does the power loss of one of three stores lose an acknowledged batch?
How long do 80 shards take to read the score at once?

## The fourth question for a cluster

That run was invalid on one of 80 shards, whose machine had about 60% of its cores stolen for four minutes. Such machines show no steal while they only compute, but do in the first 40 s of a live run.
Is the run on the release's final code valid on the 80 of 96 machines that have the least steal in a one-minute trial?
