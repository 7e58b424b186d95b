# The leap vote: "unknown", and only final denials

## Problem

Two kinds of missing evidence let a host cross a leap second with proved answers that were 1 s wrong:

- A source that [cannot announce one](bug-ptp-utc-server-denies-leap-second.md) counted as denying it.
- Denials from 40 s before midnight stood if [an outage hid the announcement](bug-late-announcement-of-leap-second.md).

**Invariant: time crosses a month end only after a quorum has announced a leap second, or has denied one in its last polls.**

## Mechanism

A reply announces, denies, or is "unknown", which only erases that server's earlier vote. PTP without `ptpTimescale` is unknown, and so is a server on a chrony feed, which has no flag for a host that does not know.

A denial counts in the last 5 s, or in the last 3 s plus 1.5 poll intervals. Before, that rule applied only while some server announced. Making it unconditional deleted the *dispute*: the discarded announcements, their
recovery from the page, and the second kind of denial.

| Question | Choice | Rejected |
| --- | --- | --- |
| Slow or unlucky hosts | One more poll, 2 to 4 s before midnight, only if still undecided | The last 5 s for all hosts: a fleet that has shed its load to 32 s would send ten times its rate. |
| A relay before its own final denial | It denies while a quorum's fresh replies do, until 3.5 s before midnight. The segment carries that. | Unsynchronized from 41 to 5 s before each month's end, which would put every client into holdover. This also ends the 36 s that one false announcer cost all relays. |
| A cancelled leap second that was not saved | The file `distrust` has the leap state | Reading it from the page, as before: an undecided month end and a deleted second end a segment at the same instant. `UnsavedCancellationOutlastsARestart` showed this. |

## Cost against 45846d31

Seconds without answers at an ordinary month end, in virtual time, with five servers and five phases. Release 0.6.0 lost none in any row.

| Case | Seconds |
| --- | --- |
| Three or five of the servers are PTP on UTC | 5.8 to 6.4 |
| The daemon is down from 10 s before midnight until 2 s after it | 3.0 |
| No server is reachable from 10 s before midnight until 20 s after it | 21.5 to 21.7 |
| A restart that takes 1 s, 4 s before midnight | 0 |

A host in a long detour loses its narrow bound in the first three cases, because it acquires the time again.

## Limit

A server that denies in its last poll before the decision, and learns of the leap second afterward, counts as a liar. The host gets the same packets with and without the leap second.
Waiting for a reply from after midnight would close that, and would stop every host for a poll in every month.
