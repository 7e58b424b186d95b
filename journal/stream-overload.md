# Timeouts and revisions when a merger is behind

## The problem

On a cluster, eight mergers caught up on a backlog from 4,000 sources 2.5 times as fast as one, and one run of three never finished. With `--source-timeout 20s` the
same job scaled. In a live run, sources that lagged had each slice revised 5 to 26 times. [The stream's entry](live-stream.md#the-questions-for-a-cluster) has those runs.
Being behind caused more work in four ways.

| Cause | Effect |
| --- | --- |
| A timeout closed the connection | A handshake of 5 to 8 ms, on both sides, while both were overloaded |
| The timeout ignored the load. It was renewed only while answers arrived, so one second's pause of a machine with 500 sources exceeded it. | Sealed slices, each of which is merged again |
| After a timeout, new slices skipped the source until a revision had read it. In a backlog no revision runs, because new slices go first. | One timeout made every remaining slice of the backlog need a second merge. |
| Each lagging source released its own revision. A peer's copy of that revision then counted as a change, and started the next one. | As many revisions as there was time for |

## The invariant

*A merger that is behind waits longer, and does not work more.*

- A timeout ends only the wait. The request continues for up to 10 s, so the connection stays open.
- A source times out only if it takes three times as long as the median source, plus the timeout. Load that slows all sources causes no timeout.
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

The costs are these. A host that hangs during a backlog delays it once by up to 11 s instead of 1 s. While one host lags by up to five minutes, the late events of the others wait
as long for their revision. Hosts that lag by more than that defer nothing, so each can still cause a revision.

## The questions for a cluster

One machine cannot show how mergers scale when they share only the network, and the collapse appeared only there. Do eight mergers with default settings give 6.5 times one, in
each of three runs? What is the p99 latency when a merger is killed and the survivor is near its capacity? The machines are as before: eight serve the sources, eight merge and one reads.
