# A realistic world model, and a stricter swarm

## Problem

Every delay in the bench was an independent draw above a sharp floor. An estimator that scored 2 us
there lost to chrony on correlated queues and real TCP traffic, and 10,000 swarm scenarios had missed
several ways to put true time outside the bound.

## Sharing a queue between paths

A link's queue must look the same to thousands of paths, which run on different threads in virtual time
and on different machines in a live run.

| Option | Outcome |
| --- | --- |
| Simulate cross traffic through each queue | Not built: it needs shared state in time order, and far more packets than the exchanges |
| Precompute each load with an FFT | Not built: 4,000 uplinks x 2 directions x 28,800 s is 0.9 GB of floats |
| Make each load a pure function of time | Chosen |

The load is a sum of octaves. Each interpolates between Gaussian values that are hashed from the knot's
index, so any path can evaluate any time, and needs only a cache of two knots per octave. Changes of a
host's load or of a flow's hash are one uniform instant per interval, found in constant time. That is
less bursty than a Poisson process: no state lasts more than twice the mean.

The effects are events, so they got selectors, repetition and shrinking for free, and they run behind the
branch that congestion already had. They draw from their own random streams. With them added and nothing
else changed, `storm` with 80 hosts gave the same exchange count, quantiles and shares.

The estimator of 0.1.0 on `scenarios/realistic/`, as % within 50 us, beside its figures on an
independently written generator with the same nominal magnitudes:

| Case | This model | The other generator |
| --- | --- | --- |
| slow-queues | 99.5 | 97.7 |
| busy-queues | 61 | 48 |
| coalescing-timer | 96.9 | 100 |
| tuned-site | 98.3 | 99.99 |
| default-site | 79 | 71 |
| idle-wakeups-reroute-step | 87 | 88 |
| lrd-queues-reroute-slow | 62 | 68 |
| ecmp-packet-slow-liars | 59 | 57 |
| tuned-site-reroute-step | 92 | 77 |
| tuned-site-slow-liars | 26 | 37 |

The cases are about equally hard, but a figure from one generator does not predict the other's.

## The honest width

The `liars` verdict only repeated coverage, so liars that widened the bound to 1 ms passed.

| Option | Outcome |
| --- | --- |
| A second run with the liars silent | Not built: twice the cost, and different poll rates and draws make the widths differ by chance |
| Vote over one recent exchange of each honest server | Chosen; 1% of the CPU time |

The first version raised false alarms in 7 of 600 swarm scenarios. Requiring n - f honest servers did not
help (20 of 1,500). The traces showed restarts: the page still held the old daemon's narrow rate bound
while the new estimator had a wide one. Waiting 30 s after a host fault left 1 of 1,000, a single answer,
which a 10% tolerance covers.

## What the swarm then found

| Estimator | Scenarios | Coverage failures | Recovery failures |
| --- | --- | --- | --- |
| 0.1.0, with declarations subtracted | 1,500 | 1 | 16 |
| First rewrite of both layers | 1,500 | 20 | 4 |
| The same, `--declare 0.94` | 1,500 | 51 | 4 |

In the last two rows, every miss of each worst host rested on learned floors.
