# Structure of the daemon

## Problem

A disk, a resolver, a log pipe or a metrics scraper must never stop the time service. 4,000 daemons must
fit in 32,768 thread IDs, and each may use 0.1% of a core and 4 MiB.

## Threads and status

One thread drives the host and blocks only in `ppoll`. Every other blocking call runs on a `Worker`. The
storage worker keeps its thread, so a save needs no free thread ID. The threads of the log and of each
name lookup exit when idle. That makes two threads in steady state.

| Question | Rejected, without being built | Chosen |
| --- | --- | --- |
| Status | A command socket gives no answer while the daemon is paused or dead, which is when an operator asks. | Two checksummed slots in shared memory, and a record lock for liveness |
| Metrics | An HTTP server in the daemon adds threads and a port that two daemons would contend for, and cannot report the daemon's death. | A separate process that reads the status and the page |
| Consent | A socket with credentials needs a protocol for one bit. SIGUSR1 is sent by log rotation scripts. | SIGRTMIN: the kernel checks the permission and names the sender |

## CPU time

Each round ran three daemons of each variant at once, against six loopback servers, for 60 s after a 30 s
warmup. The machine was a 32-core EPYC VM with a load average of 50 to 430, so only figures within one
round compare. CPU time is the median of the three, in percent of a core. The offset is one daemon's
median distance from the servers' clock.

| Round | Variant | CPU | Offset (us) |
| --- | --- | --- | --- |
| 1 | `ppoll` on all sockets, read until EAGAIN | 0.111 | 0.54 |
| 1 | One read for each event | 0.111 | 0.56 |
| 1 | epoll (commit e4b7fa7) | 0.103 | 1.39 |
| 2 | One read for each event | 0.133 | 0.85 |
| 2 | epoll | 0.124 | 2.02 |
| 2 | `ppoll` on the sockets that await a reply | 0.125 | 1.01 |
| 2 | The same without history | 0.118 | 0.97 |
| 2 | The same without interleaved mode | 0.127 | 2.21 |
| 3 | A new thread for each save | 0.128 | 1.07 |
| 3 | A persistent storage thread | 0.125 | 1.16 |
| 4 | A persistent storage thread | 0.129 | 1.34 |
| 4 | The same with link-time optimization and `-fno-plt` | 0.127 | 1.79 |
| 3, 4 | Roofline: a C loop of `usleep`, `send` and `recv`, six times a second | 0.037, 0.050 | |

Removing two of eleven system calls for each poll gained nothing. A daemon that wakes six times a second
finds its caches cold, so the cost follows the amount of distinct code and data, and a repeated call is
almost free. The profile is 25% `sendmmsg`, 25% `ppoll` and about 12% storage, and no function of Curlew
exceeds 1%.

epoll saved 7% but more than doubled the offset in both rounds. The likely cause is its callback, which
runs when the transmit timestamp is queued and so delays the packet after that timestamp. `ppoll` on the
awaited sockets saves almost as much and has no waiter during a send, so it was chosen.

Interleaved mode makes samples one poll older, which widens the bound while the rate is unknown. In steady
state the bound was 24 us either way and the offset was lower, so it is on by default.

The CPU target is missed on this loaded machine. At a load average of 35 to 50, `benchmarks/daemon/run.sh`
measured 0.138% to 0.172% for a single daemon, and 0.168% to 0.196% for chronyd at the same polling rate.

An idle Zen 3 machine still gave 0.106%, so further variants ran there, three daemons each for 30 s. The
middle three rows remove a feature, to find the most that optimizing it could gain.

| Variant | CPU of each daemon |
| --- | --- |
| Unchanged | 0.083, 0.090, 0.105 |
| No `getrandom` for nonces | 0.090, 0.091, 0.093 |
| No wait for signals and resume | 0.082, 0.084, 0.087 |
| Status every 10 s instead of every second | 0.080, 0.081, 0.089 |
| Two polls in each wake-up | 0.064, 0.069, 0.074 |

Putting the signal, resume and completion descriptors behind one epoll descriptor gave 0.104 (0.101 to
0.110) against 0.107 (0.101 to 0.109), with 15 daemons each on the loaded machine, and was not kept.

Only fewer wake-ups give a clear gain. Paired polls were rejected all the same: a frozen VM is detected
after three polls, which would take 0.5 s on average instead of 0.42 s, and its answers are wrong until then.

## Source ports and paired requests

Each server has a socket for each of its eight latest flows, and only those that await a reply are in the `ppoll` set.
Five daemons of each variant ran beside five chronyds, at a load average of 10 to 50. The figure is the ratio of the
median CPU times.

| Variant | Wake-ups a second | CPU over chronyd's |
| --- | --- | --- |
| Release 0.2.0 | 12.3 to 12.8 | 0.89, 0.92 |
| A socket for each flow, with one flow | 12.7 | 0.92 |
| Route selection and pairs on about half of the polls | 15.5 to 15.9 | 1.17, 1.16 |
| That with shared packet buffers, no scan of idle flows, and one `getrandom` for 32 nonces | 15.9 | 1.16 |
| The same with `min_poll_interval = "1s"`, which turns pairs off | 11.8 | 0.96 |

The three changes took 4% of the profile together, and gained less than the noise. The first two stay, because they save
5 KiB for each socket and do not grow with the number of flows. The cost of a pair is its wake-up. Leaving replies in
the socket until the next poll would halve the wake-ups. It was not built, because it delays the detection of a frozen
VM by another sixth of a second, and needs kernel timestamps.

## After release 0.3.0

Twelve daemons of each variant, each with its own copy of the program, ran beside twelve chronyds for 90 s at a
load average of about 25. Figures are ratios of mean CPU time, with a standard error of 0.005 to 0.010.

| Variant | Wake-ups a second | CPU over chronyd's |
| --- | --- | --- |
| Release 0.2.0 | 13.0 | 0.903 |
| Release 0.3.0 | 14.0 | 0.991 |
| One `getrandom` for 32 nonces (kept) | 13.9 | 0.981; 2% and 3% less in two other rounds |
| That and link-time optimization (kept) | 14.0 | 0.955 |
| Both, without the empty reads of the error queue | 13.9 | 0.946 |
| Both, without the checks of the runtime files and the clock source | 14.1 | 0.940 |
| Both, without the status and the history's samples | 14.0 | 0.921 |
| Both, with a pair in every eighth poll instead of every fourth | 13.4 | 0.928 |

Neither `-O2` with `-fno-plt` nor `-Os` with link-time optimization gained anything. An exchange made 12 system calls.
Reading replies only at the next poll would widen the bound, because a kernel timestamp's margin for slews grows with its age.

The large gain came from the poll policy: an idle host now sends a pair every other interval, so half as many wake-ups find
the caches cold. With all three changes, ten daemons took 0.76 of chronyd's time (0.72 to 0.82), against 1.02 for 0.3.0
and 0.90 for 0.2.0 in the same round.
