# When to update the clock page

## Problem

An update runs both votes and publishes a segment, so it costs more than an exchange. Rare updates
let the bound grow, and keep a wrong page in service for longer after a fault.

## Steady state

`storm.toml`, 64 hosts, seed 1, one run each on a loaded machine. `within_target` was 100% in all.

| Minimum interval | p99.9 error (us) | p99 bound (us) | CPU time of the run (s) |
| --- | --- | --- | --- |
| 1 ms (every exchange) | 2.28 | 462 | 13.8 |
| 400 ms | 2.29 | 463 | 10.9 |
| **900 ms** | 2.30 | 465 | 10.6 |
| 1,900 ms | 2.28 | 472 | 10.2 |

Accuracy does not depend on the interval, and little CPU time is left to gain beyond 900 ms. The
update is part of the handling of an exchange, so it needs no wake-up of its own.

## Near the target

The first exchange after the interval updated the page, so under lockstep five of a burst's six replies waited for a second.
Share of bounds within 50 us on the network of `storm-realistic` (declared, 6 hosts, 10 seeds):

| Rule | No faults | Lockstep | Lockstep with priority |
| --- | --- | --- | --- |
| Every 900 ms | 64.4% | 2.0% | 26.2% |
| Every 200 ms, or in lockstep every exchange | 68.8% | 5.0% | 43.0% |
| At once if an end of 35 to 150 us narrows by 1.5, 3 or 5 us | 69.4, 69.1, 69.2% | 4.8, 4.9, 4.4% | 42.3, 42.0, 40.5% |

The last rule, with 4 us, publishes 1.4 segments a second without faults, and so costs the least history.

## Exceptions

Each was switched off alone, in the topology of `restart.toml`.

| Rule | Run | Without | With |
| --- | --- | --- | --- |
| Update after every exchange for the first 20 s | Cold start of 4,000 hosts, first minute | p99 bound 449 us, p99.9 error 8.1 us | 397 us, 7.7 us |
| Update at once when more than f servers disagree with the page | 1,000 hosts frozen for 5 s | 0.84 wrong probes per host | 0.43 |
| After a crash, keep the old segment while it is the narrower one | 1,000 hosts crash and lose their disks | Largest error 19.5 us | 5.6 us |

A freeze is outside the fault model. The remaining 0.43 s of wrong answers is the time until three
servers have been polled; nothing on the host shows the fault before that.

An update after every exchange, while the answer would expire within 3 s,
[multiplied the history](bug-history-grows-near-bound-limit.md). That rule now applies only to the last 0.2 s.
