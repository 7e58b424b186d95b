# Load shedding costs answers with `route_floors = true`

**Status:** open, and a regression of load shedding; no test. Every interval still holds true time. The default and `"quiet_direction"` are not affected on seed 6071.

- **Found by** measuring the README's figures again. The comparisons for load shedding had run without `route_floors`.
- **Effect.** With 60 hosts and `--route-floors`, on the seeds 6071, 8801, 8802 and 8803:

  | Share (%) | e6ee6282 | 8399d53d |
  | --- | --- | --- |
  | `storm-realistic`, within 50 us | 99.76, 99.81, 99.56, 99.50 | 98.93, 99.45, 98.42, 98.91 |
  | `storm`, declared bound within 50 us | 99.56, 99.27, 99.48, 99.51 | 99.14, 99.28, 98.86, 99.25 |

  The first loses 0.7 points on average, against an allowance of 0.5, and all of it as unsynchronized answers. The worst host of seed 6071 fell from 93% to 71%.
- **Cause.** Not established. It begins with 2b80d73d: f9b071d9 gives 99.89 and 99.68 on the seeds 6071 and 8802, and that commit 99.03 and 99.13.
  It is not the limiter's rate: without any halving or evidence of load, they give 99.09 and 97.35. That leaves the commit's changes to the spacing of requests, and to the simulator's background hosts.
