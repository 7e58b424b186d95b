# Route selection and paired requests

## Problem

On `storm-realistic` a declared host proved 50 us for 13% of probes. It stayed on whichever multipath member its one
source port selected, and each lone request met a sleeping core.

## What each part gains

Share of bounds within 50 us with 94% declared, 18 hosts, seeds 11 and 12, basic mode and the estimator of 0.2.0.
"No faults" is that scenario's network alone. The warmup is cut to 20 minutes there, and to an hour with faults.

| Variant | No faults | With faults | Requests a second, no faults |
| --- | --- | --- | --- |
| 0.2.0 | 4.5% | 13.8% | 2.1 |
| [The new rate rule](poll-rate.md) and pairs, one port | 20.5% | 22.6% | 5.6 |
| The rule and route selection, no pairs | 48.8% | 34.7% | 4.1 |
| **All three** | 63.7% | 40.5% | 4.1 |

Interleaved mode costs 3 points without faults, because the warm exchange of a pair is completed only by the next poll.
At half the rate it cost 27 points in lockstep with priority, so those polls and the start-up burst use basic mode.

## Which port

A flow is ranked by its lowest delay of the last 64 to 128 polls, for each direction. Delay noise is one-sided, so one
fast sample is proof. The preferred flow has the most samples and therefore the lowest minimum, which gives
hysteresis without a rule for it. The result is flat in the parameters (no faults, three seeds):

| Change | Within 50 us | Requests a second |
| --- | --- | --- |
| None | 64.7% | 4.15 |
| A probe in every 3 or 8 polls, in place of 4 | 63.8%, 63.3% | 4.06, 4.23 |
| A new port after 4 or 32 probes, in place of 8 | 64.2%, 60.8% | 4.15, 4.04 |
| Blocks of 32, 128 or 256 polls, in place of 64 | 60.0%, 66.1%, 66.5% | 3.64, 4.55, 4.86 |
| One flow for both directions, by round trip | 63.3% | 4.12 |

Always using the shortest member would gain 9.5 points without faults, and 34 in lockstep with priority. These did not get it (10 seeds):

| Change | No faults | Lockstep with priority |
| --- | --- | --- |
| None | 69.3% | 40.2% |
| The cold request of each pair probes, and the warm one uses the preferred flow | 70.0% | |
| Three polls in four for the direction of the wider end | 69.8% | 40.5% |
| A cost that rises with each slower sample, in place of blocks | 58 to 64% | 38 to 44% |

A new port for every probe was not built: at two probes a second, 4,000 hosts would fill a default connection-tracking
table of 262,144 entries.

## Pairs

The second request follows the first reply, not a timer. That keeps one request outstanding, keeps the chain of
interleaved mode, and stops by itself behind an overloaded server.

With four kernel routes, all of five hosts proved 50 us throughout, against 33% of the time before.

## The idle path

Pairs in every poll took an idle daemon from 0.92 to 1.15 times chronyd's CPU time, so a bound within 25 us got one pair in four polls.
Its median of 21 us, on a loaded machine, had these terms:

| Term | us |
| --- | --- |
| One-way delay of a warm packet. A cold one takes 25 to 30, and never decides the bound. | 9 |
| The server's error, and the estimate's distance from the middle | 3 |
| Growth at about 2.8 ppm: 1.7 s since the pair, 1 s until the next poll completes it, 0.5 s since the page's update | 9 |

Only the growth can be removed. A third request completes the warm exchange at once, and the cold polls between can go.
All of these ran side by side:

| Variant | Median bound, us | CPU time over chronyd's | Wake-ups a second |
| --- | --- | --- | --- |
| One pair in four polls | 21.4 | 1.04 | 14.6 |
| **Three requests in every second interval** | 16.3 | 0.84 | 13.2 |
| chronyd; tuned | 24.2; 18.4 | 1 | 11.7 |

The cost is that such a host sees a fault up to a second later. On busy paths, three requests gain the same as pairs for each request.

## What still limits `storm-realistic`

Three new seeds give 43.2%, or 71.1% with priority. Before the [early page updates](publication-cadence.md#near-the-target) and the
[faster increase of the demand](poll-rate.md#demand), they gave 38.3% and 68.3%. A seed draws the lengths of the routes, and moves the share by 5 points.

| Period | Share of probes | Within 50 us, in the same order | Limit |
| --- | --- | --- | --- |
| Detoured hosts | 19% | 0, 0 | No proof is possible; only the [carried interval](carried-interval.md) can serve them. |
| Lockstep | 17% | 5%, 46% | One cold sample every 2 s, about 5 us of growth a second, and few samples to select a route with |
| No fault | About 40% | 75%, 99.9% | Correlated queues, and the budget of five requests a second |
