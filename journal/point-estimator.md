# The point estimate

This design was replaced; see [window-estimator.md](window-estimator.md).

## Problem

The midpoint of the bound is wrong by half of any one-way delay, so a 3 ms detour or a one-way
queue puts it far outside 50 us. The estimate has to tell four causes of a moving offset apart: the
oscillator, a queue, a route change and a lie.

## Method

Figures here come from a throwaway simulator of the scenario format that was written separately
from `curlew-bench`, so the bench is a second opinion on them. It supplied a bound that was always
available and too wide to help, which isolates the estimate. "Random" is the share of probes more
than 50 us wrong over 800 seeds of the narrow random generator (1 to 200 and 1001 to 1600) at 3
hosts each; it moves by about 0.1 points between equivalent builds. Seeds 201 to 400 were kept for
the final measurement. The other columns are p99.9 errors in us at 48 hosts.

## The windowed fit

| Design | storm | congestion | quiet | storm p99 rate (ppb) | Random (%) |
| --- | --- | --- | --- | --- | --- |
| Linear, long window | 9.72 | 25.45 | 1.79 | 298 | 1.70 |
| Linear, short window | 2.15 | 5.08 | 2.06 | 109 | 0.73 |
| Curvature, long window | 3.23 | 9.31 | 1.84 | 77 | 0.76 |
| Curvature, short window | 2.09 | 3.26 | 2.12 | 100 | 0.98 |
| **Curvature, adaptive window** | 2.09 | 5.95 | 1.75 | 51 | 0.62 |

All five were settings of `clock_filter.cpp`. The constants in this entry have their names from before commit 1c862bb.
Linear: curvature walks of zero, `kSlopeWalk` 0.003 or
0.03. Fixed curvature: all three walks 2.6e-4 or 2e-3. The adaptive window halves the rate error of
the short windows and is best when quiet. It loses to the short curvature window on congestion,
where sparse edges delay the detection of the temperature step.

## What each part gains by itself

| Part removed | congestion | Random (%) |
| --- | --- | --- |
| None | 5.95 | 0.62 |
| Jump detection | 4.89 | 8.91 |
| Midpoint as a third signal | 5.64 | 2.14 |
| Penalty for a challenger in the vote | 5.98 | 1.05 |
| Drift against the recent slope | 5.38 | 1.00 |
| Congestion detector | 4.40 | 0.86 |
| Bias in the weights | 4.77 | 0.70 |
| Penalty for a delay below the reference route | 5.95 | 0.69 |
| Distrust | 5.96 | 0.65 |
| Cap on a server's weight | 5.76 | 0.63 |

The last four are within the noise now. Distrust gained 0.13 points before the constants were tuned,
and it and the cap limit liars that fake precision, which the narrow generator does not produce.
The congestion detector and the bias cost about 1.3 us on congestion, because they also slow the
response to a real change of rate.

## Constants

First guesses gave 1.9% on Random, and the drift term with a larger challenger penalty 1.05%. Then
25 generations of an evolution strategy moved about 60 constants together. Its loss mixed the 260
hardest random seeds with five named scenarios, those also with five times the jitter, 1 ppm/C,
6 us server errors, always-busy links and 4 s polling, on new random draws in each generation.

That search made the filter too slow to believe a thermal onset. With a 10 C step at up to 1 ppm/C
under two-way congestion, hosts lost lock and 3.5% of probes missed; so did a few hosts of the storm
at 1 ppm/C. It is a real trade-off, measured with `kStepBuildUpTime` lowered from 140 to 25 and
`kMinClockVariance` raised from 2.7 to 8 in the last two rows:

| `kSteadyToOnset` | That step (% missed) | The 260 hardest random seeds (% missed) | holdover p99.9 (us) |
| --- | --- | --- | --- |
| 0.00047 | 3.53 | 0.87 | 44.1 |
| 0.002 | 1.32 | 1.01 | 43.1 |
| 0.006 | 0.27 | 1.22 | 42.6 |

We chose 0.004, because such oscillators are inside the stated envelope. The tables above were
measured before this change.

## Failures and wrong guesses

- The midpoint's floor was realigned whenever both directions agreed. That revived a midpoint that
  had just seen a route change, and six such midpoints stepped the clock by 900 us.
- A block that straddled a 3 ms jump reported a 1 ms error, which hid the jump. The error is now
  capped by the block's duration.
- A server that had disagreed for longer than it had agreed was learned afresh. Two near liars
  outlasted their honest history and took over the anchor (52 us). A path is now reset only if its
  new time makes the routes more plausible, or after a day.
- A shorter route became the reference by lasting. A one-way 140 us shortcut on the four distant
  paths then cost 75 us. It now has to win on evidence too.
- With 10 us server errors, or after holdover at 1 ppm/C, a wrong slope made all signals jump at
  once. They lost their floors and the clock ran to the edge of the bound. A floor now survives a
  jump while the round-trip time proves that the route is the reference.
- 27 of 10,000 swarm scenarios had a first answer more than 2 ppm from a good saved rate. Route
  changes and growing queues faked a precise slope during acquisition, and a checkpoint clamped into
  the bound became a step on restore. Both are fixed, and for the few noisy cases that remained, the
  served rate now starts at the saved one and changes no faster than an oscillator can. Limiting it
  only after a restart left 5 failures in 10,000, where a crash froze a spike in the page.
- Floors were first learned 20 s after acquisition, so a detour in a host's first 40 s became its
  reference route. Acquisition now seeds the reference; only the first few seconds stay exposed.
- A round-trip block that began before a route change still matched the reference, and restored
  floors that the change had just invalidated. About one host in several thousand then followed the
  detour. It showed only at 4,000 hosts. A stale forward edge likewise realigned a midpoint that had
  already learned the new route. Both now require the signals' latest edges to be of one route.
- No gain: a heavy-tailed kernel in the vote (0.73% against 0.72%), edge errors learned from
  consecutive edges (0.89%), the filter's slope variance in the jump tolerance, a vote every second
  instead of every two.
- A joint Kalman filter over the clock and all twelve floors was rejected on paper: a slow liar
  contaminates every floor before it is detected, and that cannot be undone.

## What is left

Most remaining misses have standing queues that ramp unequally in both directions of all paths, so
no signal carries the time. Two near liars from a cold start cannot be told from asymmetric distant
routes: with 30% asymmetry a fifth of the hosts follow a 120 us lie, and a host that starts with
all four distant paths on the same one-way detour takes its two near servers for the liars. A
change of four paths that keeps their round-trip time, such as -100 us forward and +100 us back, is
followed. With 10 us server errors, the p99.9 error under slow liars is about 50 us. On links that
are always busy, a few hosts follow a one-way standing queue by half (3% of probes).

## The corrections of 0.6.0

The offset is derived from the store after every block. The other state is corrected when the paths contradict it:

| Observation | Correction |
| --- | --- |
| The stored exchanges of more than f paths prove the local rate wrong. | The local clock restarts from the baseline. |
| A holdover or a detour made a path's average less precise than the distant servers. | The average starts again. |
| A shorter route has ended. | It is dropped if at most f paths had it, because a liar can fake one. On up to half of the paths, it is dropped if the others contradict it. |
| One level of a path rises and the other falls within minutes, while another path keeps both. | The levels move back, and the vote decides between the servers. |
| A delay falls by more than any oscillator can explain. | It counts as a route change. |
| During a detour, the other direction's delay falls. | It counts as drift only as far as the paths share it, and otherwise as a shorter route. |

After a reboot or two minutes without replies, the local clock starts from the last rate. Only both directions of more than f paths can move that by over 1 ppm. The saved levels align
the new local clock with the old one, so the stored exchanges stay valid. The saved baseline is kept until the new one has half its span or contradicts it.
Delay that began during the outage counts as symmetric, unless the old clock leaves one direction within 50 us of its level, or symmetry would need more drift than the new rate explains.
