# Load shedding costs answers with `route_floors = true`

**Status:** fixed. `PairsStopDuringADetourAndResumeAfterIt` and `PairPolicyTest` test it. Every interval held true time.

- **Found by** measuring the README's figures again. The comparisons for load shedding had run without `route_floors`.
- **Effect.** With 60 hosts and `--route-floors`, on the seeds 6071, 8801, 8802 and 8803:

  | Share (%) | e6ee6282 | 8399d53d |
  | --- | --- | --- |
  | `storm-realistic`, within 50 us | 99.76, 99.81, 99.56, 99.50 | 98.93, 99.45, 98.42, 98.91 |
  | `storm`, declared bound within 50 us | 99.56, 99.27, 99.48, 99.51 | 99.14, 99.28, 98.86, 99.25 |

  The first loses 0.7 points on average, against an allowance of 0.5, and all of it as unsynchronized answers. The worst host of seed 6071 fell from 93% to 71%.
- **Cause.** It began with 2b80d73d, and the limiter was a wrong guess: without any halving, two seeds gave 99.09 and 97.35.
  Load shedding had made `PairPolicy` ignore a pair that takes over 2 ms, so that a detour would not erase the mean gain. That also froze the decision: a host
  that sent pairs before a 3 ms detour sent them throughout it, although the cores sleep again within such a round trip. Both requests of a pair meet the same queue, so the limit of eight
  requests gave four independent samples. Host 53 of seed 6071 polled `b1` about 2.8 times a second in the detour, against 3.6 before the commit. The lowest delay of each block was noisier, and the carried
  interval counts that noise as movement.
- **Fix.** Pairs stop after 16 round trips in a row of over 2 ms. The mean gain is kept, so pairs resume as soon as the detour ends.
  A pair is ignored if either round trip is long: ignoring it only for the second one favoured pairs behind a queue. The carried interval is unchanged.

## Options

The first column is the mean time without an answer of 180 hosts of site c (30 seeds, with a warmup of 30 minutes). It is heavy-tailed, so differences of 50 s are noise.
The second is the change of the share of proved bounds within 50 us in `tuned-site-reroute-step`, with declarations (18 hosts, three seeds).

| Variant | Unsynchronized | Proved bounds |
| --- | --- | --- |
| Before load shedding (f9b071d9) | 179 s | |
| Ignore long pairs, and keep sending them (the bug) | 400 s | +1.4 points |
| Count long pairs, as before | 111 s | -0.1 points: trial pairs need many minutes to restore the mean |
| Ignore long pairs, and send only trial pairs after one long round trip | 152 s | +1.4 points, but up to -18 on other paths with frequent spikes of 3 ms |
| **The same, after 16 in a row** | 139 s | Not measured; no loss on five of those paths |

Sending no trial pairs either saves one request in 128, but `MeasuresANewRouteAndSavesAsUsual` then counts exactly 4 requests a second, and needs more.

## Results

`storm-realistic` with 60 hosts and `--route-floors`, share within 50 us:

| Seed | 6071 | 8802 | 8801 | 8803 | 9101 | 9102 | 9103 | 9104 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f9b071d9 | 99.89 | 99.68 | 99.65 | 99.75 | 99.49 | 99.49 | 99.63 | 99.88 |
| After one long round trip | 99.91 | 99.77 | 99.77 | 99.89 | 99.61 | 99.74 | 99.41 | 99.77 |

The comparison of all 4,000-host scenarios then found [two further costs](load-shedding.md#false-evidence-of-load).
