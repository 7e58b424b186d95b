# What the rest of the bound's width is

## Problem

With declared delays, 44% of the probes of `storm-realistic` had a bound within 50 us, although the median error is 1.4 us. [The shift margins](shift-margins.md) were worth under one point there.

## Breakdown

```sh
benchmarks/bound/width_terms.py --hosts 6 -- build/bin/curlew-bench trace SCENARIO --seed 81100 --declare 0.94
```

`SCENARIO` is `storm-realistic` with a warmup of 15 minutes. The script samples the answers under 300 us that are not within 3 minutes of a lie, so it omits the long detour. These figures precede the two changes below.

| Term | Mean (us) | Sum (us) | Sum within 50 us | What can remove it |
| --- | --- | --- | --- | --- |
| Undeclared delay of the window's fastest packet, on the third-best path | 14.1 | 14.1 | 100% | NIC timestamps, a closer declaration |
| The server's advertised error | 4.9 | 19.0 | 100% | `max_error` |
| Queues and drift: a fast packet is rare, and its limit grows by about 3.5 us a second | 27.9 | 46.9 | 65.3% | A priority class, more requests, a narrower envelope |
| The estimator's own loss: sampled history, merged rounds, the age of the page | 2.9 | 49.8 | 60.8% | Software |
| The served time is not at the interval's centre | 8.9 | 58.7 | 44.7% | Software |

**The third sum is the best that an estimator can prove from these packets.** For each of the 15 choices of two liars, it takes the tightest line from any earlier limit through any later opposite one of the other four servers, bent by the envelope, and then
the worst choice. It is updated at the probe itself. It omits combinations of more than two limits, which can only help where the curvature is at its limit in both directions. So the interval was within 6% of that optimum, and the largest part that software can close is the last row.

## Options

24 hosts, seed 81100, all probes. Each row after the second adds to the second.

| Variant | Within 50 us (%) | Error, p50 and p99 (us) | Requests a second |
| --- | --- | --- | --- |
| With the new margins; the old ones had 44.1% and 3.77 requests | 44.5 | 1.4, 13.6 | 3.73 |
| **Drift limits from the convex hull of all votes,** in place of 12 samples | 45.4 | 1.4, 13.5 | 3.73 |
| Rounds 1 s apart in place of 4.3 s | 45.7 | 1.4, 13.9 | 3.72 |
| A page update for each 1.5 us of narrowing in place of 4 us | 45.4 | 1.4, 14.3 | 3.72 |
| The served time moves until both ends are within 47 us, by at most 8 us | 51.2 | 1.6, 14.5 | 3.75 |
| The same, by at most 15 us | 53.6 | 1.7, 16.2 | 3.75 |
| Within 45 us, by at most 20 us | 56.0 | 1.8, 19.5 | 3.75 |
| Within 46 us, by any amount | 56.2 | 1.7, 19.9 | 3.76 |

**Chosen:** the hull, and 46 us by at most 20 us. The hull is exact, so liars cannot affect which points it keeps for the worse, and it needs no constants.

Moving the served time is a trade: it proves no narrower interval, and it makes the time less accurate where it applies. It applies only where it turns a bound over 46 us into one under 50 us, so the error is then proved to be under 50 us too.
An audit sees only the bound, which decided it. Hosts whose intervals are over 98 us wide, such as all without declarations on these networks, are not affected. Near the target, two reads across a page update can differ by up to 40 us more or less than true time did.

On a new seed, 81300, all changes together took the share within 50 us from 46.4% to 57.6%, the p99 error from 13.3 to 17.9 us, and the requests from 3.79 to 3.78 a second.
