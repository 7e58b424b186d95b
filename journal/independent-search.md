# An independent search for violations of the bound

## Problem

The delay floors are partly statistical, and they were developed against the swarm. A clean swarm
run therefore says nothing about delays that its models lack.

## Design

`scripts/search_bound` was written from the manual alone, by a model that read neither the estimator
nor the bench's models. It drives `curlewctl replay`, at about 13 traces a second on each core.

| Choice | Reason |
| --- | --- |
| One wrong answer is a failure | Many causes first showed as a few seconds of misses. |
| Each fault has its own seed, and polls are a subset of a fixed grid | Removing a fault changes no other random value, so most failures minimize to one to five faults. |
| No fault fills one direction while one drains the other, whatever the amounts | Unequal opposite ramps contain equal ones. Steps, and ramps one after the other, are unrestricted. |
| Accuracy is judged only while most servers have been clean for 30 s | Many traces are hopeless for any estimator. This needs no reference estimator, and covers about 40% of queries. |

Its sensitivity, as traces with a coverage violation when the generator leaves the fault model
(500 seeds):

| Change to the generator | Undeclared | Declared |
| --- | --- | --- |
| None | 0 | 0 |
| The rate changes by 0.12 ppm/s | 60 | 152 |
| Packets can be 0.5 us faster than the path's minimum | 0 | 4 |
| Liars take turns 10 s apart | 1 | 2 |
| Opposite ramps are not rejected | 0 | 0 |

The last two rows show its limit: a violation that needs several faults aligned is rarely drawn.

## Results

Each seed gives two traces, so the counts are undeclared / declared. Time never went backward, and
no bound exceeded 1 ms.

| Estimator | Seeds | Coverage violations | Rate violations | Within 50 us |
| --- | --- | --- | --- | --- |
| 57cec01 | 0 to 2,499 | 12 / 28 | 0 / 3 | 92.3 / 93.2% |
| 28bb7a0, floors only above the path's noise | 0 to 2,999 | 2 / 4 | 0 / 0 | 92.2 / 93.1% |
| 28bb7a0 | 10,000 to 16,999 | 4 / 9 | 0 / 2 | 91.9 / 92.9% |

Then 30% of the scenarios became cycles of drains, fills and swaps during one detour. The guess was
that small errors of a floor would accumulate. They did not.

| Estimator | Seeds | Coverage violations | Rate violations | Within 50 us | Answered |
| --- | --- | --- | --- | --- | --- |
| f5e9f0d, undeclared and always at the default f | 30,000 to 34,999 | 2 | 0 | 84.3% | 91.3% |
| 48ce9aa | 30,000 to 34,999 | 0 / 3 | 0 / 0 | 86.9 / 88.2% | 89.8 / 91.0% |
| 01ab4b0 | 40,000 to 45,999 | 0 / 2 | 0 / 0 | 86.5 / 87.8% | 89.3 / 90.6% |

The variants of a failure have the same faults with new noise, sizes and oscillators. Up to half of
them failed too, so these failures are systematic although their scenarios are rare.

### Fixed

- Floors learned from a few similar samples of a deep queue: up to 501 us outside the bound.
- A small step just before a large one, misattributed when the large one ends: 45 us for 230 s.
- Bursts on a standing queue that has jitter in one direction: 378 us.
- Misses of up to 496 us without any fault, at a poll interval of 16 s.
- Successive liars that fake a short path left the estimate 100 to 250 us off for the rest of the
  trace. Failures to recover fell from 5 in 10,000 traces to 0 in 12,000.
- After the oscillator changed during a queue, the estimate's rate stayed 13 ppm off for 200 s.

### Two-way queues

These failed at a4d7f44, and are now tests in `scenarios/regressions/search`.
[Delay floors](delay-floors.md#eligibility-rules) has the fixes.

| Name | Scenario | Outside by | Failing variants of 48, before | After |
| --- | --- | --- | --- | --- |
| `two-way-drain` | A noisy 23 ms queue in both directions drains in 73 s | 808 us, and the rate | 4 | 1 |
| `two-way-cubic` | CUBIC in both directions while the oscillator slews | 229 us, and the rate | 1 | 0 |
| `drain-under-flaps` | Both directions drain while a route flaps; f = 0 | 185 us | 21 | 0 |
| `rare-fast-packets` | A constant 3 ms in both directions, which rare packets avoid in part | 105 us | 7 | 0 |
| `small-step-down` | A 47 us step down, 18 s into a detour; f = 0 | 11 us | 9 | 2 |
| `detour-ends-under-two-way-cubic` | Floors in both directions outlast their detour; f = 0 | | 8 | 0 |
| `detour-measured-across-gap` | The opposite direction steps during the gap | 10 us | 7 | 0 |
| `step-as-root-distance-shrinks` | All servers leave a holdover of milliseconds | | 5 | 0 |

## Failed approach

Single faults on six servers with symmetric paths and a mild oscillator showed little about
the estimate. Its largest avoidable errors needed successive liars or an oscillator at its limit.

## Second round

Another model added slowly draining bursts, time slots, window-limited flows, pause frames and five lies, from the
manual alone. After reading the estimator, it added restarts, permanent liars and hosts with one or two servers.
Seeds therefore give other scenarios than above.

| Estimator | Generator | Seeds | Coverage violations |
| --- | --- | --- | --- |
| c48d51e | New delays and lies | 2,000,000 to 2,005,999 | 0 / 0 |
| c48d51e | And restarts, and few servers | 2,010,000 to 2,013,999 | 0 / 0 |
| 65d6508, cc1ff84 | And permanent liars | 24,000 from 2,020,000 and 2,040,000 | 1 / 4 |
| 55526c8, which charges a drain at once | The same | 2,060,000 to 2,071,999 | 0 / 1 |
| d514d05 | The same | 2,080,000 to 2,088,999 | 0 / 0 |
| 1ca412c | The same | 2,100,000 to 2,102,999 | 0 / 1 |

The worst was 1.4 ms outside the bound without a liar: a detour during the slow drain of a 29 ms queue. Narrower
distributions on six servers found more: 5 in 24,000 traces with two permanent liars, and 6 in 12,000 with a
detour near a drain. The guess that a restart loses state on which floors depend found nothing: 4,000 traces with a
reload every 4 to 60 s had no violation.

`--excess-lie` checks the 3-minute window. In 5,000 such traces on six servers, 29 were still wrong after it. 26 had a
detour, and were up to 2 ms outside the bound, some until the detour ended. The likely cause is that the wrong bound
confirms the floors that the lie changed. The other three were at most 25 us outside, with an oscillator at the
edge of its envelope.

## The fabric family

The carried interval replaced the floors, and the first family had been used to develop both. In it, the oscillator and
the delays are independent, each server has one path, and polls do not react to queues. `--fabric` was written after
reading the carried interval, by a model that wrote none of it. Its incidents move several things at once, such as a
load that changes the oscillator's rate as the queues fill.

| Estimator | Family | Seeds | Coverage violations | Largest |
| --- | --- | --- | --- | --- |
| 26cb69c | First | 1,000 to 1,999 | 1 / 2 | 519 us |
| 26cb69c | Fabric | 100 to 2,099 | 11 / 15 | 1.54 ms |
| ca4c5e2 | Fabric | 1,000,000 to 1,002,499 | 4 / 11 | 477 us |
| ca4c5e2 | The 1,278 of those without groups | | 1 / 4 | 477 us |
| 3ce8539, with floors | The same 1,278 | | 0 / 0 | |

No minimized failure needed a liar. 14 of the 27 have a queue in one direction that follows the oscillator's deviation,
so that the clock's error is hidden in that direction. The others have a slow queue, a restart or noise in both directions
while the oscillator changes its rate, and one has only servers in holdover.

A trace cannot delay an exchange beyond its arrival, so interleaved mode is left to the check with real daemons.

`--excess-lie` still fails. On seeds 3,000,000 to 3,000,599, ca4c5e2 had 4 / 9 coverage violations of up to 1.55 ms, and
3ce8539 had 4 / 8 of up to 1.82 ms.
