# Relays

## Problem

With two tolerated liars, the third-best source sets the bound. On the network of `storm-realistic`, a host with two local
servers proves 237 us, unless every host has a priority class and declarations. Each host also loads every server.

## Invariant

Each timestamp in a relay's reply is within the reply's root distance of every time in the relay's proved interval at that instant.
`tests/server/relay_reading_test.cpp` checks that on 20,000 random publications, after encoding, in basic and interleaved replies.
`make_relay_reading` does no I/O, and the server, the simulator and the live bench all call it.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which time is sent | The estimate, with the larger distance to an end | The midpoint saves 2.4 us of distance, but has four times the error, which every client's estimate and chronyd would inherit. Sending `latest - d` and `earliest + d` would give Curlew clients the exact interval, but neither is then a time within d. |
| Past 1 ms | Unsynchronized | The wide interval would help a client's recorded events, but other NTP clients would take it for a usable time. |
| Who knows that a daemon is a relay | The key `relay = true`, with which it ignores derived sources | Without a key, the daemon must either stop relaying when one source claims to be a relay, which lets one liar silence all relays, or tolerate up to f such sources, which permits loops. |
| How a loop is excluded | Stratum 8, and a relay accepts only lower ones | A reference ID marks the relay, but not a chronyd that follows it. Stratum 8 leaves three levels below the stratum 12 of a chrony feed. |
| Where the leap state and the declaration flag are | In the segment: three low bits of `rate_ppb` | The status file is up to 2 s old, and a separate record needs its own ordering with the segments, in the simulator too. The segment has no spare field. The first version took flag bit 3, which the refined bounds needed as well. |
| When a relay counts as declared | When its bound without declarations is wider in time or rate | Reading the configuration misses the exchanges that a reload leaves in the window, and PTP sources. |
| The error of an interleaved timestamp | Stored beside it; the table grows from 19 to 27 MiB | Curlew's client takes the larger distance of two replies, but the timestamp is taken after the first was sent, and other clients need not. |
| Kernel timestamps | The late end of the arrival's counter range and the early end of the departure's | The midpoint would add the range to the root distance. An end is still an instant at which the request was in the relay, so it only counts as delay. |
| Default `poll_interval` | 125 ms | See below. |

A relay whose bound is under 50 us stops its faster polls, although its bound is only a part of its clients'. On `relays-realistic`:

| Relay's `poll_interval` | Its root distance | Hosts within 100 us | Within 50 us, local path declared |
| --- | --- | --- | --- |
| 1 s | 31 us | 98.9% | 52% |
| 500 ms | 26 us | | |
| 250 ms | 24 us | | |
| 125 ms | 22.6 us | 99.8% | 85% |

## Moving intervals

The shift margins do not take a relay's moving interval for a lie. With six honest relays whose times jump by up to 300 us inside their
intervals, the client's interval is back at its width within 5 s. Its estimate is not: it was up to 125 us off at that time, inside the bound,
because the point estimate still uses the earlier exchanges. A real relay's estimate stays within microseconds while its interval is wide.

## Leap seconds

A client takes a reply without an announcement, in the last 40 s of a month, for a denial. A relay in holdover would thus deny a
leap second that its servers announced after the cut. It is therefore unsynchronized in that period unless its segment is fresh and its
proved interval crosses midnight. That costs each relay about 2 s of answers a month, which its clients bridge in holdover.

## The audit

The existing fleet evidence compares hosts by their servers' addresses. A relay's history does not know the address at which hosts poll it,
so the reference ID carries 22 bits of the relay's counter key, which both histories have. A collision only makes the audit stricter.
A contradicted relay is one faulty vote, not a verdict on the host: the host is in doubt where more than f votes are faulty within the liar window.

The auditor assumed that a host without declarations of its own needs none. That is false behind a declared relay, and is now corrected.

## The live bench

The relays' machines are a second fleet with the same clock, so every fault of a host applies to them without new code. A relay's page is in
its machine's time frame, so each shard runs all relays. PTP sources reuse the simulator's model in a thread, because a PTP server sends
unsolicited messages, which the request-driven network emulator cannot carry.

## Advice

The guide and `status` used to advise a third server. Three near sources outvote the remote ones: drifting together, they made 87% of their site's
answers wrong. As one group they are safe, and gain nothing. The advice now asks for a source that shares no antenna.
