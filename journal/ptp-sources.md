# PTP servers and hardware clocks as sources

## Problem

With two tolerated liars, a site with two NTP servers lost its time within two minutes of a WAN cut, although it had a PTP feed.

**Invariant: each exchange of an honest source holds true time, whatever is lost, copied or reordered, and a source gives one only with
current evidence of lock.** `PtpFaultTest` checks it on 24 seeds. The estimator is unchanged.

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

## Results

`tests/system/test_ptp.py` has the set-up: ptp4l 3.1.1 and five chronyd servers on veth pairs, `tolerated_liars = 2`, `max_error = "2us"`, on a loaded machine.

| Case | Result |
| --- | --- |
| Default settings, 240 s with the three far servers cut off | 4.5 billion reads, all answered and none wrong; median bound 21 us, largest 30 us |
| The same with clock class 7, and an envelope with 15 s of holdover | Unsynchronized after that holdover |
| ptp4l announces its UTC as TAI | `falseticker`; no read unanswered or wrong |
| First accepted exchange | 1.2 s after the start |
