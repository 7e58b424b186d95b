# PTP servers and hardware clocks as sources

## Problem

With two tolerated liars, a site with two NTP servers lost its time within two minutes of a WAN cut, although it had a PTP feed.

**Invariant: each exchange of an honest source holds true time, whatever is lost, copied or reordered, and a source gives one only with
current evidence of lock.** `PtpFaultTest` checks it on 24 seeds. The estimator is unchanged. Release 0.7.0 made that evidence [two-sided](ptp-lock-evidence.md).

## Choices

Options without a figure were rejected by reasoning.

| Question | Choice | Rejected |
| --- | --- | --- |
| The flow | Negotiated unicast | NetSync Monitor is closer to NTP, but is off by default and a vendor's extension. Debian's ptp4l serves neither SPTP nor CSPTP. |
| An exchange | A Delay_Req and the *next* Sync, so that `counter_send <= counter_receive` | The previous Sync, moved to the request's time: it needs the rate, and so makes the bound read the estimate. One-sided exchanges: a change of the estimator and of two formats. |
| The wait for that Sync | 8 Syncs a second. The poll controller sees the exchange without the wait, which it would take for a held request. | One a second: 1 s of rate uncertainty in each exchange. It is the fallback after a refusal. |
| The server's error | A synthetic `HealthyState` whose root distance is `max_error`, so that reloads and the history need no new case | A branch for each kind in `get_server_error()` |
| The port identity | Random for each process | From the MAC address: a Delay_Resp for the previous process could match a new request, and give a false upper limit. |
| The wrong time scale | Dropped while at most f votes dissent, and only for whole seconds | Leaving it to the vote: it takes a liar's place on one side, and narrows that end from over 100 to 14 us in `WrongTimeScaleNarrowsNeitherEnd`. Always dropping it: a freeze, or a wrong majority at the start, would go unnoticed. |
| Leap seconds | No exchange near any month's end | Predicting the offset from the flag: servers differ in when they change each. |
| NIC timestamps | None for PTP packets | The margin for a steered NIC clock is 0.1% of the time between its reads, up to 125 us over the wait for a Sync. |
| A hardware clock's evidence | Asked for at each poll, before the read | A cached state: it is 16 s old at the longest poll interval. |
| Ports beside ptp4l | Connected sockets with `SO_REUSEADDR`, which yield on another client's replies | A raw socket: `CAP_NET_RAW` would let the daemon read all traffic, and the two clients would still share one grant. |

## A wrong guess

The survey first opened the same sockets as the daemon, and I expected the newer sockets to get the packets and to yield. The daemon got them, saw the
survey's replies, and gave up its source for 10 minutes. The survey now reads copies from a raw socket, and marks its port identity so that
the daemon ignores its replies. It still sends from port 319, because another port could take a longer route than the daemon's.

## Faults that an independent test found

It used a second mock server, written from the protocol alone, and a mock of ptp4l's socket. Each fix has a regression test.

| Fault | Fix |
| --- | --- |
| The time-scale check read only the Sync. With 10% of the packets held for up to 50 ms, 8 exchanges of a source that was 37 s wrong reached the vote in 15 s. | It asks whether the exchange's two limits hold a whole second, and exclude 0. |
| With the dissent at f, that check alternated between voting and retracting, and replayed the window each time. A simulated host covered 27 minutes in 54 CPU-seconds. | One such retraction for each source in 30 s. The whole two hours take 0.7 s. |
| A hardware clock counted at any offset from its master, with that offset as its error. The drift since the last Sync, and the asymmetry, were then in no term. | It is silent while the offset exceeds `max_error`. |
| NTP and PTP at one address had two votes if they had different groups, or if one was a name. | The first is an error, and the second shares a vote. |
| A server that keys grants by identity sends two series of Syncs after a restart of the daemon. With equal IDs, one lost Follow_Up paired a Sync with a later timestamp, which caused a contradiction. | A repeated Sync moves the arrival time, until the Follow_Up. A wrong pair now also needs the second Sync to be lost or overtaken. |
| Replies to the previous process that were delayed by over 0.5 s counted as a port conflict, which stopped the source for 10 minutes. | All of Curlew's identities have one prefix, which replaces the survey's mark. |
| `enable-nic` gave the group read access to any file that `phc` named. | It changes only `/dev/ptpN`. |
| The unit gave every host `CAP_NET_BIND_SERVICE`. | A host with a PTP server adds it in a drop-in. |
| The manual recommended linuxptp 4's read-only socket. By its source (`clock_manage`), that refuses `PORT_PROPERTIES_NP`. | The manual uses the ordinary socket. |

A grant that ended before the next poll [gave no exchange](bug-short-ptp-grant-gives-no-exchange.md), until Announce messages renewed grants too.

## Results

`tests/system/test_ptp.py` has the set-up: ptp4l 3.1.1 and five chronyd servers on veth pairs, `tolerated_liars = 2`, `max_error = "2us"`, on a loaded machine.

| Case | Result |
| --- | --- |
| Default settings, 240 s with the three far servers cut off | 4.5 billion reads, all answered and none wrong; median bound 21 us, largest 30 us |
| The same with clock class 7, and an envelope with 15 s of holdover | Unsynchronized after that holdover |
| ptp4l announces its UTC as TAI | `falseticker`; no read unanswered or wrong |
| First accepted exchange | 1.2 s after the start |
