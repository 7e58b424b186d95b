# Timeouts and revisions when a merger is behind

## The problem

On a cluster, eight mergers caught up on a backlog from 4,000 sources 2.5 times as fast as one, and one run of three never finished. With `--source-timeout 20s` the
same job scaled. In a live run, sources that lagged had each slice revised 5 to 26 times. [The stream's entry](live-stream.md#the-questions-for-a-cluster) has those runs.
Being behind caused more work in four ways.

| Cause | Effect |
| --- | --- |
| A timeout closed the connection | A handshake of 5 to 8 ms, on both sides, while both were overloaded |
| The timeout ignored the load. It was renewed only while answers arrived, so a pause of one second exceeded it. The run that never finished had 249 to 556 timeouts for each merger, which suggests one machine with its 500 sources. | Sealed slices, each of which is merged again |
| After a timeout, new slices skipped the source until a revision had read it. In a backlog no revision runs, because new slices go first. | One timeout made every remaining slice of the backlog need a second merge. |
| Each lagging source released its own revision. A peer's copy of that revision then counted as a change, and started the next one. | As many revisions as there was time for |

## The invariant

*A merger that is behind waits longer, and does not work more.*

- A timeout ends only the wait. The request continues for up to 10 s, so the connection stays open.
- A source times out only if it takes three times as long as the median source, plus the timeout. Load that slows all sources causes no timeout, if the first one answers in time.
- A slice that is over 4 s old waits further, for half of its delay, and does not skip slow sources. All such waits share a budget of 10 s, which regains a tenth of the elapsed time.
- A revision is deferred until every source that is catching up has passed the slice.

This replaced the renewal while eight sources were unfinished, its limit of 20 timeouts, the probes' own renewal, and the separate timeout of the first contact.

## Options

The first three were rejected on paper.

| Option | Result |
| --- | --- |
| A timeout of 20 s | A host that dies delays a live slice by 20 s. |
| A timeout that grows with the slice's age, without a budget | One source that takes 3 s for each request is then always awaited. The merger falls further behind, which lengthens the timeout again. |
| Renew the timeout whenever any source finishes | A slow rack delays every live slice. |
| Defer revisions only where a source releases them | The peers' copies and the checks still start them, so the job itself has to skip the sources. |

| Test | Before | After |
| --- | --- | --- |
| A backlog of 20 slices, in which one source or all pause for 2 s (`test_stream_backlog.py`) | The slices are merged twice | Each is merged once |
| 20 sources that lag by up to 20 s, in 20 worlds of `StreamModelTest`; most merges of a slice, without and with the deferral | 17 to 34 | 2 |

Two mergers with 4,000 sources behind one nginx worker did not separate the builds, on a machine with a load of 85 to 565. The old one took 83 and 92 s and the new one 88 and 66 s. The old one
had no result once, and the new one twice, within limits of 100 to 140 s. In the run of 66 s, the mergers opened exactly 8,000 connections, and the worker spent 41 core-seconds before the first slice.

The costs are these. A host that hangs during a backlog delays it once by up to 11 s instead of 1 s. While one host lags by up to five minutes, the late events of the others wait
as long for their revision. Hosts that lag by more than that defer nothing, so each can still cause a revision. The median has no upper limit, because any limit
brings the timeouts back under enough load. So with six sources of which half took 25 s, a review saw live slices delayed by 25 s.

## The questions for a cluster

One machine cannot show how mergers scale when they share only the network, and the collapse appeared only there. Do eight mergers with default settings give 6.5 times one, in
each of three runs? What is the p99 latency when a merger is killed and the survivor is near its capacity? The machines are as before: eight serve the sources, eight merge and one reads.

They have 8 virtual cores, differ in speed by up to a factor of two, and send through a tunnel that uses those cores. Each merger has 4 threads, and there are 4,000 uneven sources. The test took 67 core-hours.

### A backlog

**No run had a source timeout, a sealed slice or a revision, and the collapse is gone. The target of 6.5 is still missed.** The ratios are of throughput, against the median of the single merger's runs.

| Mergers | Events | Copies | Elapsed (s) | Over one merger | Before |
| --- | --- | --- | --- | --- | --- |
| 1, on three different machines | 4.8 billion | 1 | 65.5, 55.6, 55.8 | | 96 and 102 s |
| 8 | 4.8 billion | 1 | 20.6, 29.7, 26.8 | 2.7, 1.9, 2.1 | 41, 37 and over 90 s |
| 8 | 4.8 billion | 2, the default | 31.6, 41.1, 49.4 | 1.8, 1.4, 1.1 | 42 to 57 s |
| 8 | 38.4 billion, so that each has the single merger's work | 1 | 105.2, 99.7, 77.3 | 4.2, 4.5, 5.8 | |

The earlier runs were on other machines and with a slower kernel, so only the absence of timeouts is this change's gain. The disks had no room for two copies of the long backlog.

One further run with two copies is not valid: my script moved the finished mergers' directories while three were still running. They took that for lost disks, recomputed the
slices, and were stopped after 55 s. A reader then checked that run's directories, and found every event once and in order. The other backlog runs were checked only by their counts of slices.
In the run of 49.4 s, the script deleted the other directories one second before the last merger's exit.

| The long backlog, best and worst run | Limit | Measured |
| --- | --- | --- |
| Start: 4,000 handshakes for each merger | 5 s, at 5 ms each on 4 threads | 5 to 9 s; 8 to 12 s |
| 4.8 billion events on the median merger, after its start | 14 s, at the kernel's counted 12 ns on 4 threads | 48 s; 68 s |
| The first, half and the last of the mergers have merged their slices | | 47, 54 and 76 s; 66, 76 and 103 s |
| Shares of the jobs' time on a median merger, in the best run | | Merging 49%, retrieving 31%, listing 17%, waiting for a thread 2%, disk 1% |

The median merger alone gave 5.8, 7.4 and 7.9 times one. The same two machines were last in every long run. The hypervisor had taken 430 and 580 core-seconds from them by the end of the first, against 56 to 256 from the others.
Slices are divided equally, so the slowest machine sets the pace. **What stands in the way** is that an idle merger does not take slices from a slower peer that still advances. That is not built.

With the short backlog, the start takes 7 to 13 s, and a merger then has only twelve slices. The second copies take another 8 to 19 s, because they wait for the new slices and run two at a time.

The start is the handshakes, and [60% of those](stream-sources.md#handshakes) is the group P-384, which these machines' TLS policy prefers. Curlew does not override a system's policy, and the
measurements ran under it. Resuming sessions would not help a process that has just started. A merger pays this once, now that timeouts close no connection.

### A merger is killed at peak load

Two mergers took live events for 45 s. After 15 s, one was killed together with its HTTP server. The sources' files were in memory, and no generator was over 0.12 s late. Ten readers on one machine checked every event.

| Million events a second | Cores that the survivor then used | Build | Median (s) | p99 (s) |
| --- | --- | --- | --- | --- |
| 30 | 4.7 | 56ae4cef | 2.7 | 8.4 |
| 40 | 5.5 | 56ae4cef | 4.8 | **13.4** |
| 40 | 5.7; 5.5 | eba52cca | 3.2; 4.6 | **10.8; 12.2** |

**The target of 10 s is met at 30 million, and missed at 40.** No slice was sealed or revised. The first run at 40 million showed a fault: a slice that the dead merger had stored, but whose copy was unfinished,
was left to the checks, which run last. A takeover now treats the peer's latest slices as new.

That slice is about 3 s old when the merger dies. The takeover follows 3.5 s later. The survivor then merges several slices at once, on one thread each, so the oldest takes 3 s more. A reader needs another 1 to 2 s for its 20 million events.
Giving the oldest slice all threads, or a shorter takeover timeout, are the next things to try.

## The reader's wait of two minutes

In the earlier live run, a reader seemed to wait for a slice that had been complete for two minutes. Its log was not saved, so the cause is not established. The saved manifests suggest that it did not wait there.
A reader warned only after 10 s on one slice, and said nothing when it continued. Every later slice became complete within 8 s of its predecessor, so the stale warning would have stayed the last line.
A reader now reports when it continues. In the four live runs above, no reader's latency exceeded 14.4 s.
