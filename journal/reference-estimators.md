# Reference estimators

## Problem

Three failures motivate the estimator: lockstep queues read as drift, a route change with two
stepping servers, and a restart that discards the baseline. Users should be able to reproduce them,
with references that fail because of their algorithms and not because of poor settings.

## Fairness

With the RFC's `MINDISP`, `rfc5905` would never answer under the 1 ms limit. With its default 16 s
poll, `radclock` would get a sixteenth of the exchanges. Neither was built that way;
`bench/docs/reference-estimators.md` lists the departures. As a control, on `quiet` at 32 hosts the p99.9
error is 1.7 us for Curlew, 8.1 us for `rfc5905`, 9.4 us for `mean` and 64 us for `radclock`. The
likely cause of the last figure is its 1,024 s window against the 20-minute temperature cycle, and
about 60 us of its errors below are this and not the fault.

The first `rfc5905` measured its initial frequency but kept the phase error from before it. The
loop then turned that into a 105 ppb rate error on noiseless input. It now steps once more.

## Results

`curlew-bench simulate scenarios/NAME.toml --estimator ESTIMATOR`, 4,000 hosts, seed 1. Curlew's
rows are from commits 164b5ff (`lockstep`) and 654651b.

### Lockstep queues (`lockstep`)

The measured swell of the server queues peaks at 984 times, a mean wait of 4.9 ms.

| Estimator | Within 50 us (%) | Answered (%) | p99.9 error (us) | p99 rate error (ppb) |
| --- | --- | --- | --- | --- |
| Curlew | 99.990 | 99.990 | 1.9 | 20 |
| `mean` | 40.3 | 66.0 | 1,161 | 22,118 |
| `rfc5905` | 65.9 | 66.6 | 177 | 1,579 |
| `radclock` | 95.5 | 100 | 92 | 228 |

### A route change with two stepping servers (`reroute-colluders`)

| Estimator | Within 50 us (%) | Coverage (%) | p99.9 error (us) |
| --- | --- | --- | --- |
| Curlew | 100.000 | 100.000 | 1.9 |
| `mean` | 29.3 | 96.3 | 1,673 |
| `rfc5905` | 27.0 | 33.3 | 1,591 |
| `radclock` | 50.1 | 48.6 | 1,690 |

### A restart (`restart`)

| Estimator | p99 rate error of the first answer after a reboot (ppb) | Largest error (us) | Within 50 us (%) |
| --- | --- | --- | --- |
| Curlew | 62 | 4.0 | 100.000 |
| `mean` | 49,611 | 117 | 99.995 |
| `rfc5905` | 154 | 122 | 99.995 |
| `radclock` | 49,611 | 327 | 95.4 |

The restart failure is smaller than the other two. At six exchanges a second, `mean` relearns enough
to lose only 0.005% of its probes, and `rfc5905` keeps its frequency as ntpd's drift file does. A
discarded baseline shows in the rate, not in the headline figure.
