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
