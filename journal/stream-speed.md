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

### After, at 8 billion

**It did not hold.** 5005d969 had 4,000 hosts on 64 machines, 112 mergers with `--max-memory-mib 12288`, and 80 reader machines, all of 8 cores, for 50 s. It was stopped after 140 s, when no reader machine had finished, so it checked no total.

| Machines | Computing | Kernel and tunnel | Disk | Stolen | Idle | MB/s for each |
| --- | --- | --- | --- | --- | --- | --- |
| Sources | 37% | 28% | 4% | 6% | 25% | 189 sent |
| Mergers | 23% | 33% | 0% | 8% | 35% | 131 received, where the rate needs about 220 |
| Readers | 11% | 19% | 0% | 15% | 55% | 8 received |

Two things failed. The generators' longest lag was 8 s on the median machine and 32 s on the worst, and tens of thousands of requests timed out, so all 587 first revisions were sealed. That cluster cannot produce the load in real time.
The other was Curlew's: after 126 s, each merger counted 67 of its 111 peers as unavailable. Slices had up to five copies, and eight disks filled. [Those false takeovers are fixed](bug-false-takeovers-collapse-stream.md).
Live sources would lag again, so the last question is for the mergers alone: with that fix, do they hold 8 billion from sources that were written in advance?

**The collapse is gone, but they do not hold it.** dfabc741 had 56 source machines, 128 mergers and 72 reader machines, for 40 s.

| | With the collapse, after 126 s | Now, after 111 s |
| --- | --- | --- |
| Unavailable peers of a merger | 67 | 0 |
| Takeovers after the start | 4,964 | 83 |
| First merges; stored slices; all slices | 587; 497; 500 | 397; 397; 400 |
| Copies of a slice | 1 to 5 | 2, and 1 for 43 slices |
| Queued checks | 3 million | 19 |
| Full disks | 8 | 0 |

During the load, the mergers' cores were computing for 21% of the time, in the kernel and the tunnel for 35%, stolen for 9% and idle for 35%. Retrieval kept up, but they sent only 28 MB/s each, where copies and readers need about 240.
Of the jobs' time, 52% went to peers, 21% to retrieving and 19% to merging. 350 slices were sealed without some hosts, and needed a revision. Most logged errors were timeouts.
Three of the four mergers that still had a new slice had a quarter of their cores stolen, and took about 30 s for each merge. The benchmark's own timeout then ended the mergers' servers.
Until then, 18 reader machines had finished, and had checked 79 billion of the 320 billion events. Their median latency was 83 s. Why the transfers between mergers were so slow was not found.

## The second table

Three alternating runs with new seeds, on the idle machine. Each cell lists all three. The runs of two and eight mergers are of 450f730f, and the others of 8829ba59.
In the third round of the latter, the hypervisor took 74 and 112 core-seconds. [The merge](merge-segments.md), [retrieval](stream-retrieval.md), [layers](stream-layers.md), [scheduling](stream-progress.md) and [copies](stream-peers.md) have each change's own gain.

| Job | 45846d31 | Now | Limit | Target |
| --- | --- | --- | --- | --- |
| One slice of 800 million events, 16 threads; seconds | 11.3, 10.9, 11.3 | 1.73, 1.59, 1.49, in 2,151 MiB at most | 0.65 | 2: met |
| 1.6 billion events from 4,000 sources; million a core-second, with the start | 20.1, 24.2, 18.6 | 30.0, 31.3, 28.8 | 73 | 40: **missed** |
| The same without the start | 29.9, 38.1, 27.3 | 42.8, 44.1, 41.8 | 77 | |
| 4.9 billion from 1,000 sources, two mergers, two copies; the same, with the start | 25.0, 37.3, 37.0 | 48.1, 44.8, 45.9 | 73 | |
| Its seconds | 50.4, 32.1, 31.9 | 24.7, 26.8, 26.4 | 15.9 | |
| Eight mergers, one with half of the cores; seconds | 22.9, 20.7, 18.1 | 12.1, 11.5, 12.2 | 7.0, in which the events arrive | |
| The same, over half of the rate of two | 4.4, 3.1, 3.5 | 4.1, 4.6, 4.3 | 7.5 | 6.5: **missed** |
| Revisions after a host was away for 15 s, over that time | 1.39, 1.38, 1.46 | 0.040, 0.059, 0.043 | | 0.1: met |
| One of two mergers is killed; p99 latency in seconds, at 52 and at 68 million events a second | 7.6, 7.1, 7.7 | 3.4, 3.7, **14.2** | 1.0 | 5: met twice |

After the kill, the survivor used about 85% of its cores in the first two runs. In the third, on the slower machine, it was overloaded and finished 12 s late.

| Job | Half, 90% and the last of the mergers have finished | Shares of the time | Why the last were last |
| --- | --- | --- | --- |
| One slice | One merger | The 16 cores were 64 to 69% busy, against 21%. | Retrieval ends before the merge starts. |
| 1.6 billion events | One merger | The cores were always busy. Of 53 core-seconds, the handshakes take 16. | |
| Eight mergers, first run | Merged at 8.7, 10.2 and 11.6 s; copied at 9.7, 10.4 and 10.5 s | Merging 38%, waiting for a thread 33%, peers 14%, retrieving 12%, listing 4% | The slow merger took 4 slices instead of 8, but it cannot pass on one that it has started, and each takes it 2.6 s. |

## What stands in the way

- **Handshakes.** 4,000 take 15 of the 40 core-seconds that the target allows for that job. Four fifths of that is OpenSSL, with the group P-384 that the machine's policy prefers. A longer job passes the target, as the run of two mergers does.
- **Small requests and blocks.** At 40 million events a second from 4,000 sources, an event takes 80 to 100 ns. Retrieval has 35% of that, and Zstandard's tables for blocks of 185 events 22%.
- **Eight mergers.** They take 26 to 28 ns an event, where two take 19 to 20, because they share the machine with the sources and each other. That alone limits the ratio to 5.5. The rest is the slow merger's last slices, in a job of only 70.
  An earlier single run with 150 slices of 20 ms gave 6.6, and the model gives 7.0. A slow merger could start fewer slices at once.
- **8 billion events a second.** The largest cluster spends more of its cores on its tunnel than on Curlew, and some machines lose half of theirs. A slice that a slow merger has started is never repeated elsewhere, so those machines make the tail.
- **The index's cell of 100 ms.** A shorter slice retrieves the whole cell, so at the fleet's rate a slice cannot have under 800 million events. One reader needs over 10 s for those.
