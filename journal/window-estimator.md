# The estimate from stored exchanges

This replaces the design in [point-estimator.md](point-estimator.md).

## Problem

The first estimate integrated learned one-way floors. It was 2 us accurate where every delay is an
independent draw above a sharp floor, and worse than chrony on correlated queues with no fault at all.
One wrong floor lasted for hours. Its baseline was an average of the served rate and changed no figure.

## Design

Rate and offset are separated. The *local clock* only has to run like true time. It may hold any
offset, so a wrong level costs nothing that lasts. The *offset* is recomputed after every block from
stored exchanges that the local clock has made comparable over hours. The only per-path quantity that
it needs is the lowest round trip, which no clock error affects.

Two other designs were rejected on paper. One window over raw samples cannot hold 3 us through a
45-minute detour, because the oscillator moves more than that. A joint Kalman filter over the clock and
twelve queues cannot undo what a slow liar did before the vote caught it.

## Method

Tuning used 52 kinds of traces from generators that share no code with the bench's realistic models:
correlated queues, multipath, host latency, three recordings, the simple scenarios, random fault
scenarios, and four kinds that were written to break the first version. The bound was too wide to help,
which isolates the estimate. The search is the simultaneous perturbation of `curlew-bench tune`, run on
those traces by a scratch driver; a few values were then set back by hand to keep the unit tests' limits.
`scenarios/realistic/` and the independent search were not tuned on. "Loss" below sums a logarithmic
score of misses and tail error over the 52 kinds. It moves by about 0.15 between equivalent builds.

The untuned first version beat the old figures on 13 of the 14 realistic rows, and tied on one.

## What each part gains by itself

| Turned off | Loss | Where it shows |
| --- | --- | --- |
| Nothing | 8.38 | |
| Older exchanges in the offset window | 122.2 | Every detour and one-way queue |
| Both interval votes | 18.26 | Slow liars |
| Correction by a quorum | 11.65 | Thermal onsets, return from an outage |
| Division of the latest queueing by jitter | 10.45 | Busy queues |
| Accepted offsets | 9.91 | Near liars: the distant paths alone are 10 us asymmetric |
| Short window in a transient | 9.88 | Thermal steps |
| Hidden queues | 9.66 | A start inside a full TCP queue |
| Limit on the noise | 9.42 | The end of congestion during a detour |
| Slow rise of a level | 9.40 | Multipath steps that the route tracker misses |
| Limit on a path's weight | 9.27 | Near slow liars |
| Suspicion of the noisy direction | 8.94 | Queues during a detour |
| Equal queues | 8.93 | Two-way standing queues |
| Unconfirmed round trips | 8.50 | Within the noise; 1.8 before hidden queues were changed |
| Return of an outvoted server | 8.48 | Within the noise; without it a server stays outvoted for good |
| Return to the baseline | 8.45 | Within the noise; no trace has a long downtime |

`curlew-bench ablate scenarios/realistic/*.toml` repeats this on the bench's models.

The baseline matters where the recent exchanges say nothing or mislead. After 16 hours down, the first
rate is within 150 ppb instead of 3,000. The same fit over the last 400 s finds a local clock that has
locked onto the ramp of a TCP sawtooth: with a sawtooth in both directions, it raised the share within
50 us from 87.4% to 94.5% and cut the p99 rate error from 27 ppm to 0.6.

## Failures and wrong guesses

- **Shifting the offset for a hidden queue.** Assuming that a direction which was never quiet holds a
  standing queue fixed the one host in 90 whose sawtooth never emptied. On a new kind of trace, with
  one-sided jitter above a true floor, it cost 92 us at p99.9 against 7. The two look the same, so the
  suspicion now only lowers the path's weight.
- **Outvoting every path.** After an error of its own, the clock found all windows in disagreement,
  stopped measuring, and oscillated by 3 to 10 ppm on a clean network. The first guess was false route
  steps. Withdrawing those fixed nothing and cost 1.3 points on traces with many small steps.
- **Limiting the number of route steps** gained 4.7 points on the two-way sawtooth and lost 8.5 on small
  steps. The check against the stored exchanges replaced it.
- **One sharp edge overruled the saved rate** after a reboot inside a filling queue, in up to 10 of 1,500 swarm
  scenarios. Both directions must now agree, at a steady round trip and without a step.
- **No limit on the served rate.** The old limit spanned reboots, and kept a 50 ppm error after the
  kernel had recalibrated the counter. Without any, 6 of 6,000 scenarios crashed during a spike of the
  fitted rate or met one just after the restart. The limit now holds within one run of the counter.
- **A faked short round trip** ruled its path for a day, and successive liars could take over all paths.
  Ended shortcuts are now dropped. Lowering the weight of such paths instead gained nothing.
- **Advertised error as a soft weight** let four imprecise servers outvote two precise ones (64% within
  50 us). It now also widens their intervals in the vote (100%).
- No gain, and removed: jitter or a superlinear noise in the local clock's weights, a minimum gain for
  levels, drift from the size of corrections, merging blocks by direction, and a minimum window length.

## What is left

Correlated queues in both directions of every path during a 3 ms detour leave no clean exchange for
half an hour; 91% of those probes are within 50 us. Near slow liars behind multipath and correlated
queues are followed on about one host in twenty. Opposite ramps are followed until they end.
