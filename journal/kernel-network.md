# The benchmark on a real kernel network

## Problem

The bench's queues are models. A TCP-filled queue almost never empties, and no model had shown what that
does to the daemon. All namespaces share one clock, so a daemon that ignored every packet would be
perfect; the hosts need drifting oscillators.

## Options

| Option | Assessment |
| --- | --- |
| A relay shifts the timestamps, as in `compare` | Not built. It adds user-space delay and rules out interleaved mode. |
| Drifting servers | Not built. Each host would need six modified servers. |
| A preloaded library maps each daemon's clocks and packet timestamps | Chosen. The programs are unmodified. Without load, the median error is under 1.2 us. |

The shaper is on a router, because a sender's own queue precedes its transmit timestamp.

## Results

Percent of probes within 50 us, from one run of four hosts and ten minutes for each column, on a heavily
loaded machine. chrony 4.3's range is over the same three runs.

| Case | First release | Estimate from stored exchanges | The same with faster polls | chrony | Tuned chrony |
| --- | --- | --- | --- | --- | --- |
| `idle`, `upload-bbr` | 100 | 100 | 100 | 100 | 100 |
| `upload` | 21.3 | 31.3 | 100 | 90.7 to 94.1 | 96.8 to 100 |
| `download` | 26.6 | 33.9 | 100 | 90.4 to 100 | 97.0 to 100 |
| `both` | 89.5 | 87.4 | 100 | 82.0 to 99.9 | 87.4 to 100 |
| `start-in-upload` | 2.2 | 2.5 | 100 | 53.5 to 95.6 | 86.9 to 90.6 |

Curlew's coverage was 100% throughout; chrony's fell to 84%. With faster polls, Curlew's p99.9 error
was 1 to 6 us.

Under CUBIC, 0.1 to 0.3% of round trips are under 100 us. At one poll a second the gaps between them
reach five minutes, so the bound passes 1 ms while the error is still 4 us. At ten polls a second the
longest gap in `upload` is one minute.

Neither change suffices alone. The first release at a fixed ten polls a second reached 100% in `upload`
and `both`, but 0.03% in `start-in-upload`, where its median error was 257 us (one host).

Under one-way CUBIC load the median bound is still 250 to 300 us, so the host is accurate but cannot
prove it.

## With the server load estimate

| Run | `upload`, `download`, `start-in-upload` (% within 50 us) | Median bounds (us) | chrony's (us) |
| --- | --- | --- | --- |
| Alone, at high priority on a busy machine | 99.4, 94.8, 95.0 | 601, 698, 729 | 289, 271, 309 |
| Beside 4c0b6d0, at normal priority | 100 each, for both | 41, 37, 41 | 47, 51, 60 |
| Beside 4c0b6d0, at high priority | 100 each, for both | 242, 158, 274; 4c0b6d0: 138, 166, 352 | 132, 122, 219 |

chrony's bounds show that the first run had the fullest queues. 4c0b6d0 did not run beside it, so it is unknown whether
that miss is new.

## Multipath routes, and a 3 ms queue for 20 minutes

This kernel has no netem, and `tbf` does not delay a lone packet, so a relay between two TUN devices makes the
longer member. Hash policy 1 may reuse a socket's own hash, and equal fields would give both directions
one member, so the routers use policy 3 with different fields.

With one source port for each server, one of three hosts had its bounds within 50 us in `multipath`. With route
selection and the carried interval, one run of five hosts on a heavily loaded machine gave:

| Case | Within 50 us (%) | chrony; tuned | Median bound (us) | chrony; tuned |
| --- | --- | --- | --- | --- |
| `idle` | 100 | 100; 100 | 11.1 | 12.5; 9.1 |
| `multipath` | 100 | 100; 100 | 14.4 | 20.8; 12.9 |
| `upload` | 100 | 86.0; 100 | 332 | 211; 75 |
| `download` | 100 | 72.4; 95.4 | 344 | 306; 87 |
| `both` | 99.97 | 80.9; 98.7 | 38 | 370; 142 |
| `upload-bbr` | 100 | 92.4; 97.5 | 383 | 171; 91 |
| `start-in-upload` | 99.63 | 69.8; 73.8 | 413 | 263; 94 |

Curlew's coverage was 100%, and chrony's fell to 97.3%. In `multipath` every bound of each host was within 50 us,
as the surveys predicted. The misses of `start-in-upload` were all "unsynchronized".
