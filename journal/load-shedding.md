# Load shedding

Closes [bug-fast-server-overload](bug-fast-server-overload.md) and [bug-probing-overloads-busy-servers](bug-probing-overloads-busy-servers.md).
The sections up to [the revision](#revision-evidence-of-load) describe the first version, 2b80d73d.
[Utilization control](utilization-control.md) has since replaced the delayed reaction, the hold and the memory of a full buffer, and a start at a load of 16 recovers.

## Problem

In 0.5.0 a host never sent fewer than about 0.8 requests a second, so a fleet above its servers' capacity got no answer at all. Its load
estimate had five exemptions, and one of them let 100,000 hosts queue for 1.2 s.

## Design

`RequestLimiter` has one rule: halve on evidence of overload, and otherwise rise by at most 5% for each reply. The evidence is *growth* of
the round trip, not its size, so a detour counts once and no standing queue is an equilibrium. A full buffer does not grow, so a reported
wait after a loss counts too. `RequestGate` rounds the rate at a random phase, because a step from one request to two would double the load at once.

A load that rises by a share `a` each second builds a queue of `a (t + D)^2 / 2`, where `t` is the time to reach the threshold and `D` the gap between requests. At
two requests a second, 20 ms permits about 5%. That is why extra polls start more slowly than in 0.5.0.

In a burst, a request waits for the previous reply or for 0.6 s. Half a second of work then drains before the fifth round.

Background hosts are up to 256 representatives for each server, which run the same two classes. Their mean permitted rate drives the Poisson
load, so the cost does not depend on the host count: 1,000,000 hosts take 3 to 11 CPU-s for 10 to 15 minutes, and 26 MB. Only their demand comes from the simulated hosts.

## Results

All with `--declare 0.94`.

| Scenario | 0.5.0 | Now |
| --- | --- | --- |
| `congestion-100000-5us`, 40 hosts: longest wait | 1.2 s | 15 ms; 14.5 to 20.9 ms on six other seeds |
| `overload-400000-5us`, 40 hosts: within 50 us | 0% | 100% |
| `overload-40000-50us`, 40 hosts: within 50 us | 0% | 100% |
| `reboot-100000-5us`, all hosts: median first answer | 5.1 s | 0.88 s; 0.94 s at the 99th percentile |

Whole fleets of 40,000 against samples of 200, shortened, on one seed. Each cell is the share of answers within 50 us / of bounds within 50 us / requests a second / the longest wait.

| Fleet | Whole | Sample |
| --- | --- | --- |
| Congestion, 12.5 us servers, seconds 100 to 240 | 100 / 94.7 / 1.27 / 34 ms | 100 / 96.0 / 1.17 / 39 ms |
| Load 2, 50 us servers, minutes 2 to 6 | 99.95 / 47.8 / 0.08 / 0.3 ms | 100 / 85.4 / 0.35 / 106 ms |
| The same, reacting at once to a wait of over 0.5 s (78900833, reverted) | 99.43 / 39.8 / 0.40 / 109 ms | The same |

**The sample is too optimistic after a start in overload.** Background hosts have no start-up burst. The real burst causes several halvings, which
the hold then preserves. The variant avoided that, but left the servers at a load of 0.9. Neither was run for the full 19 minutes: a whole fleet near
saturation needs short epochs, and took 1,500 CPU-s for 6 minutes.

The 4,000-host scenarios and `realistic/`, with and without declarations (64 to 80 hosts, three seeds, 78900833 against e6ee6282), lose at most 0.15 points of any share, with two exceptions.
`idle-wakeups-reroute-step` loses 0.50 points of declared bounds within 50 us, and `default-site-reroute-step` 0.72 of the undeclared recorded share. `lockstep` gains 6.9.
Since then, a pair that takes over 2 ms no longer counts for or against pairs. On one seed, that turned the first loss into a gain of 0.6 points.

## Options

Each cell is the share of bounds within 50 us, on one seed.

| Variant | 16,000 hosts, 41.6 us, congestion | 16,000 hosts, 20 us, congestion | `overload-40000-50us` |
| --- | --- | --- | --- |
| Fixed polls; the load estimate | 72.2; 72.2 | 96.6; 95.1 | 0 |
| Halve at once | 42.1 | 87.9 | 83 to 85 |
| Cut to a quarter at once | 37.5 | 86.2 | 76.7 |
| Halve at once, and hold for 16 s | | | 72.9 |
| React up to 4 s later, and hold after any evidence | 66.3 | 97.4 | 97.7 |
| The same, but hold only after two late replies | 54.4 | 98.6 | 83.8 |
| The same, but never renew a hold | 68.5 | 99.5 | 67.4 |
| **The same, but hold only after three times the threshold** | 68.6 | 98.3 | 90.4 |

Hosts that react at once remove only the excess, and those that missed the queue take the rest. A hold after any evidence would let jitter starve a host.

What else failed:

- A threshold from the mean change of the round trip, as in RFC 3550. It learned the queue's own growth, and the queue reached 49 s.
- A slower rise behind a reported queue. A full buffer then stayed full.
- A threshold of 4 ms. It shortened the longest wait to 13 to 16 ms, but a link queue of 2 to 4 ms then caused halvings.

## Where it breaks

| Case | Result | Cause |
| --- | --- | --- |
| 1,000,000 hosts, 5 us | 100% within 50 us, waits of 290 ms | |
| The same with arrival timestamps, and buffers of 512 to 40,000 | 100% | |
| The same with a buffer of 64 | 100%, but no shedding: 81% of requests are lost | A host never sees a wait of 1 ms, or an idle server |
| 400,000 hosts in congestion, with or without a server that dies | 100%, waits of 80 ms | |
| 400,000 hosts, servers of 1 to 20 us | 100%, but the queue of the 20 us server never drains | Its load is 8; see the next row |
| A start at a load of 8, with unlimited queues | No answer, ever | A host recognizes replies to its last eight requests only, and silence looks like an outage |
| A reboot of all hosts (200 hosts on slower servers) | First answer after 38 s at a load of 2, and 117 s at 5; 15 and 96 s with the reverted variant | The limit is not saved, and recovers by 5% for each reply |
| 400,000 hosts in a lockstep window of 200 ms | No answer for most of it | The window holds a tenth of a second of work even at the lowest rate, on every server at once |

Cutting the rate to one request in twice the observed delay survived the load of 8, with a first answer after 123 s. It was left out,
because one stale reply after a paused machine would cost that server minutes of samples. Keeping the nonce of the oldest unanswered request is untried.

## Revision: evidence of load

The first version weakened seven tests, because it treated every fleet as one of 100,000 hosts. No rule that only reacts to an overload can meet those tests: a server at a load of 2/3 must get
no extra poll at all, and an idle one must get eight within 14 s. Only a passive measurement tells them apart. So `ServerLoadEstimator` and the limit of `PollRateController` are back,
with their exemptions, and the goal of one rule in their place is missed. The exemptions now cost milliseconds, not seconds, because the limiter is behind them.

The limiter rises slowly only with evidence of load: a halving within 256 replies, or forward delays that match under 0.8 times as often as reverse ones. That ratio
is too noisy to deny polls to a 5 us server, but good enough to select the pace. In two realistic scenarios it is wrong for 2 to 27% of the replies of an idle server, and limits 1 to 3% of them.

| Step, each on top of the previous ones | Measure | Before | After |
| --- | --- | --- | --- |
| The estimate, and no limit without evidence | First 20 s of a new route, requests a second | 2.0 | Over 4 |
| | `congestion-100000-5us`, longest wait on eight seeds | 15.5 to 18.9 ms | 15.9 to 25.7 ms |
| Extra polls rise by 3% | The same | | 11.9 to 17.0 ms; up to 19.6 ms with 40 hosts |
| A halving counts for 256 replies, not 64 | The same, 40 hosts | 11.8 to 19.6 ms | 11.8 to 16.2 ms |
| Extra polls rise by 2% (made last) | The same, 16 hosts | Up to 24.9 ms | 10.0 to 13.6 ms |
| Requests two round trips apart behind a queue of over 0.5 s | First answer after a reboot of 200 hosts, at loads of 2, 5 and 8 | 37 s, 117 s, never | 42, 51 and 122 s |
| One halving for each round trip | The same | | 42, 129 and 174 s |
| A round trip of over 0.5 s clears the last nine | The same | | 18, 85 and 168 s |
| A threshold of at least 5 ms without evidence | Halvings at a detour of 3 ms | Evidence on 12 to 18% of the next 4 minutes' replies | None in the unit test |
| Prompt replies of an idle server raise a rate of under 1 by half | Bounds within 50 us in the 15 minutes from a 3-minute queue of 2 s (79.7% in 0.5.0) | 54.7% | 74.6% |
| | The same with a mean wait of 300 ms (100%) | 60.2% | 78.8% |

Without one halving for each round trip, a single queue took the background hosts to one request in 32 s, and they needed 14 minutes to return. The sampled hosts then had 1.3 times their share.

Halving whenever the rate exceeded one request in two round trips gave 18, 73 and 132 s. It was left out, because a constant detour of 2 s then kept a quarter of the rate.

What still breaks:

- A start at a load of 16 never recovers with unlimited queues. Half of the hosts get even their first reply after their window of eight requests.
- A queue in the network that grows looks like a server's. A TCP sawtooth of 10 ms sheds extra polls, and cost hosts with PTP sources 3.8 points of availability in 15 minutes, with as many answers within 50 us.
- A server that was measured idle and then becomes many times slower is untested at scale. Its clients recover by half for each prompt reply until the estimate follows.
- The representatives take about a third of the time of `twelve-sites` with 100 hosts. Its first 3 minutes take 8.4 CPU-s, against 4.1 before load shedding.

On one seed with 24 hosts, 3 of the 40 runs of the 4,000-host scenarios lose over half a point of some share. On eight new seeds those shares change by +0.36 ± 0.32
(`default-site-reroute-step`, recorded), +0.48 ± 0.63 (`lrd-queues-reroute-slow`, recorded) and -0.10 ± 0.22 (`coalescing-timer`, bounds within 100 us), so the losses are within the noise.

## False evidence of load

With `--route-floors --declare 0.94`, two scenarios had lost 3 points of bounds within 50 us against f9b071d9. Both took the network's queue for the load of an idle server, and then raised their polls slowly at the next detour.

In `route-flaps`, a link with a mean wait of 3 ms caused a first halving. That was evidence of load, which lowered the threshold for the next one. The table has 18 hosts and eight seeds, and two seeds of the congestion scenario with fewer hosts.

| First halving of an idle server | `route-flaps` | Longest wait of 60,000 and 75,000 hosts |
| --- | --- | --- |
| 5 ms, as for any server | -2.99 ± 0.17 | 14 to 16 ms |
| 5 ms, in two replies in a row | -1.23 ± 0.21 | 16 to 22 ms |
| **10 ms** | -0.48 ± 0.10 | 24 to 41 ms |
| 20 ms | -0.41 ± 0.23 | 19 to 63 ms |

This is a trade-off: some hosts take a 5 us server at a load of 0.3 for idle. The scenarios of `scenarios/scale` are unaffected.

In `standing-queue`, a forward queue with a mean of 100 us often left under 30% of the round trips late. Its samples counted, and the verdict stayed "busy" long after it ended.

| Variant | `standing-queue` | Side effect |
| --- | --- | --- |
| Unchanged | -3.17 ± 0.38 | |
| Busy only if the slowly rising load estimate is over 0.1 | -0.48 ± 1.10 | 100,000 hosts wait for 28 to 42 ms |
| A measured fast server gets samples only with under 5% late round trips | -0.74 ± 0.50 | Fewer samples: 13% of hosts suspect an idle server, and the test permits 10% |
| **The same, but only after 1,024 samples** | -0.52 ± 0.83 | None found |

## Why two mechanisms remain

The goal was one invariant in place of `PollRateController`'s limit, `RequestLimiter` and the exception for PTP. Each part was switched off in turn, and the tests of polling were run unchanged.

| Without | Result | Why the limiter does not cover it |
| --- | --- | --- |
| The controller's halving after replies of over 20 ms | A path of 20 ms gets 6.3 requests a second, not 1.01. A server with a capacity of 1.4 gets 1.14, not 1.005. With a capacity of 6, the host loses its answer. | It reacts to growth, not to size, and probes again at once |
| The controller's halving after losses | A server that drops extra requests gets 1.99 a second, not 1.02 | Loss alone must not shed regular polls |
| The exception for PTP | After 170 s of a 300 ms queue, 41% of the next 6 minutes' bounds are within 100 us, not 100% | A PTP server limits its load by its grants, so shedding its regular polls only costs bounds |

The two mechanisms decide different things. The controller withdraws *optional* requests on weak evidence, and for up to an hour, because a wrong decision costs only a slightly wider bound.
The limiter withdraws *necessary* requests, so it needs strong evidence and must recover soon. One threshold and one recovery time fail either the rows above or
`LongRouteAndLossCostNothing`. One class with both sets of rules would have every case that the two have. So both stay, each with its own invariant.
The exception for PTP had no test, and now has `KeepsItsRegularPollsBehindALongQueue`.

## Reported waits

A real server that stalled for 1 to 5 s about every 20 s was polled once in 15 to 47 s. In `compare` on a loaded machine, hosts sent 0.03 requests a second and answered 74% of the time.
One reply in ten is a new maximum of the last ten, whatever the rate. With a threshold of 1 ms for reported waits, each of them halved the rate, which outweighs a rise of 5% for each reply.

A server that has reported a wait in the last 30 minutes now needs two growths in a row, at the threshold without evidence of load. This goes by the server, because an interleaved reply reports the wait of the previous request.

| Polls of such a server are shed after | `overload-1000000-arrival`: bounds within 50 us, three seeds |
| --- | --- |
| Any growth, or a loss with a reported wait (before) | 88, 91, 67% |
| Two growths in a row, or a loss with a wait near the longest | 67, 59, 30%: the queue stands at 5 to 10 ms |
| Two growths in a row; or as before, for 30 minutes after a loss behind four equal waits. One growth sheds extra polls. | 79, 90, 66% |
| **The same, but one growth sheds nothing** | 89, 92, 71% |

A path behind a TCP queue needs its extra polls, and one halving lowered the threshold enough for that queue to cause the next. The last variant has a cost:
with arrival timestamps and unlimited buffers, `congestion-100000-5us` has waits of 57 to 76 ms, against 8 to 11 ms. Its bounds are unchanged.

Over 70 minutes, the first and the third variant give 65 and 64%. A server with a constant residence time is treated as before.
A server that stamps on dequeue cannot report a stall, so its stalls still halve the rate. A full buffer whose waits vary by over 1/16 was [recognized late or never](bug-varying-waits-hide-full-buffer.md).

## Details of the limiter

- With evidence of load, the growth that counts is 1.8 ms at two requests a second. It is 1 ms if the server's timestamps show the wait. Above three requests a second, two replies in a row must be late.
- A halving is evidence of load for 256 replies. A limit that the host does not use decays to 1.25 times what it uses.
- If the service time is over 5 us, the host reacts up to 4 s later, so that the whole fleet sees the queue. After a long queue it then keeps the lower limit for up to 256 s.
- If the server is known to be idle, each reply within 5 ms raises a rate of under one request a second by half.

## How the release's measurements found the collapse

The comparison with chrony and the kernel-network benchmark had not run since load shedding was built, and no simulated server had a jittery residence time. On a saturated machine,
84f23dea sent 0.03 requests a second in `compare`, and had 18 to 87% within 50 us behind the kernel network's TCP queues. With 5deacd93, that network gave 97.8 to 100%, and 0.5.0 100%.
In `compare` with replies up to 3.6 s late, 5deacd93 still sent only 0.45 requests a second, and `"quiet_direction"` had 92.4% of `storm-realistic-short` within 50 us, against 99.97% on an idle machine.
Run both benchmarks after each change to polling.
