# Load shedding

Closes [bug-fast-server-overload](bug-fast-server-overload.md). Opens [bug-probing-overloads-busy-servers](bug-probing-overloads-busy-servers.md).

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
