# Where the stream's time goes

The fleet makes 8 billion events a second, and 0.6.0 had run live at 40 million. The jobs below are those of `benchmarks/stream/run.sh`, on an idle machine of 32 cores
with the files in memory. The sources are uneven and use TLS, and a reader checks every event. A backlog is written before its time, so the mergers have made their handshakes when the first slice is due.

## The first table

One run each of 45846d31. The limit counts 12 ns an event for the merge, and 1 ns for decrypting and copying its bytes. A job's phases overlap with other jobs', so they are shares of the jobs' time.

| Job | Seconds; limit | Half, 90% and the last of the mergers have finished | Shares of the time | Why the last were last |
| --- | --- | --- | --- | --- |
| One slice of 800 million events from 4,000 sources, 16 threads | 11.5; 0.65 | One merger | Merging 86%, retrieving 11%, listing 1%, disk 2%. The 16 cores were 21% busy. | One thread encodes the output. |
| 1.6 billion events from 4,000 sources, 4 threads, with the start | 17.0; 5.5 | One merger | Of 67 core-seconds, the handshakes take 24. Then merging 57%, waiting for a thread 20%, retrieving 19%, listing 4%. | The cores were 99% busy. |
| 3 billion events from 1,000 sources, two mergers of 2 cores, two copies | 37.0; 9.7 | Merged at 28.5 and 28.8 s; copied at 36.2 and 36.9 s | Merging 35%, waiting for a thread 23%, retrieving 20%, peers 11%, listing 10% | The copies start when no new slice is left, and take a fifth of the time. |
| The same on eight mergers, of which one has one core | 20.4; 2.6 | Merged at 9.3, 9.9 and 19.8 s; copied at 17.2, 19.4 and 20.3 s | The seven fast mergers were idle for half of the time. | The slow merger has as many slices as the others. That gives 3.6 times half of two mergers. |
| One of 4,000 hosts returns after 20 s; 40 million events a second, 6 threads | 27.5; under 0.1, for its 200,000 events | One merger | Merging 58%, waiting for a thread 28% | Each revision decodes and encodes its whole slice, on one thread. |
| One of two mergers of 4 cores is killed at 45 million events a second | Median 2.2, p99 6.1; 1.0 | | The survivor then used about 90% of its cores. | The takeover waits 3 s, and the survivor has little time to spare for the backlog. |

So the mergers were busy, or waited for one thread or one peer. Each needs less work for an event, and the work must be spread by speed.

## The question for a cluster

One machine has a third of the cores that the sources, mergers and checking readers of 1 billion events a second need, and no network or separate disks.
Does the live stream hold that rate, from 500 hosts at the fleet's rate, through the power loss of a merger and of a source machine? If it does, does it hold 8 billion?
The first question gets a run before the speed work, to show which resource ends first, and one after it.

### Before

a68c3bb6 had 16 source machines and 24 mergers of 4 cores, and 7 reader machines of 8, for 25 s with slices of 0.1 s. The machines' speeds differ by up to a factor of two, and their network is a tunnel that uses their cores.

| Run | Latency: median, p99 (s) | Half, 90% and the last of the mergers have finished (s) | Shares of the mergers' cores | Why the last were last |
| --- | --- | --- | --- | --- |
| Live sources | 30, 46 | Not within 73 s | Computing 35%, kernel and tunnel 37%, stolen 5%, idle 23% | Two source machines lagged by 16 and 34 s. One had a third of its cores stolen, and each thread of a generator syncs for ten hosts in turn. |
| Sources written in advance | 11.7, 15.7 | Merged at 28.3, 30.5 and 31.7; copied at 31.0, 33.2 and 33.5 | Computing 36%, kernel and tunnel 36%, stolen 4%, idle 24% | A slice took 3.5 s to merge and 2.9 s to copy. A reader downloaded its 170 MB before it printed. |

The tunnel takes twice as much CPU time as the merger itself, so the second run needs more source machines, and counts on 150 MB/s for a machine.

### After, at 1 billion

bfa92dce had 32 source machines, 32 mergers and 24 reader machines, all of 4 cores, with live sources and default settings. **It held the rate, also through both power losses, and every event arrived once and in order.**
The readers' latencies are the median and the worst of their 24 machines.

| Run | Events | Latency: median; p99 (s) | Half, 90% and the last of the mergers have finished (s) | Shares of the mergers' cores |
| --- | --- | --- | --- | --- |
| 40 s without a fault | 40.0 billion | 7.8, 12.7; 12.7, 25.0 | Merged at 40.9, 42.5 and 43.8; copied at 42.6, 44.4 and 45.0 | Computing 21%, kernel and tunnel 39%, stolen 10%, idle 29% |
| 45 s. A merger loses its power at 9 s for 10 s, and a machine of 15 hosts at 25 s for 5 s. | 44.9 billion | 9.2, 17.4; 17.2, 31.6 | Merged at 46.1, 47.3 and 53.0; copied at 47.4, 53.2 and 54.4 | Computing 22%, kernel and tunnel 37%, stolen 9%, idle 32% |

A merger took 38 ns an event, with its copies and revisions. The slowest machines had over 40% of their cores stolen, and merged 6 or 7 slices where the fastest merged 17 to 19.
Some generator was always over 1.5 s late, so nine slices in ten were sealed and then got a layer. That, and a reader's 3 s or more for 100 million events, are most of the latency.
The restarted generator writes its unsynced events again, so the readers must get all of them.

At these costs, 8 billion keep about 1,400 cores busy, of which the tunnel has half. The largest available cluster has 2,048, so that run has little slack.
