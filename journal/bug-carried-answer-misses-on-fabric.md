# A jump of the delays erased movement that a carried end had allowed for

- **Found by** the independent search, in one of 5,000 new seeds: `scripts/search-bound.sh --route-floors search --fabric --seed 4011325 --count 1`.
- **Showed as** 268 answers in 24 s that missed true time by up to 29 us, in the declared trace. The wrong end was the late one, carried in the 50 us row.
  Default answers were not affected. The requests' queue follows the oscillator, and the replies' queue is noisy but does not grow, so the trace is inside the path assumption.
- **Cause.** Only the replies could show the drift. Their noise rose from 0.5 to about 50 us at once, but its estimate grows by at most 30% in a block.
  Every block that lay near or above the counted level by chance therefore ruled out all hidden movement. Counted steps made the same mistake in three more ways:
  one away from an end discarded that end's hidden movement, one toward it restarted that movement from rest, and either erased the slope of a ramp.
- **Fix.** True time cannot jump, so a change beyond four times the noise is no evidence about it. Hidden movement grows through such a block at its earlier slope,
  and does not shrink in the next. If the jump counts, the movement that it may have offset counts too. A queue in the opposite direction hides as much as its size. No margin changed.
- **Test.** `new-queue-hides-drift-*.json`, `drain-offsets-drift.json` and `steps-hide-drift.json` in `scenarios/regressions/search`.

The case is too rare in the search to compare fixes, so four directed families were drawn, of 500 traces each. All have a queue that cancels a load step of the oscillator.
The other direction has the seed's own faults, a new noisy queue, a drain behind a detour, or route changes. The fix was chosen on these traces.
Cells are the wrong traces and the largest miss in microseconds. [The remainder is open](bug-step-offsets-fast-drift.md).

| Rules | The seed's faults | Noise | Drain | Routes |
| --- | --- | --- | --- | --- |
| Before | 358, 206 | 78, 807 | 29, 74 | 58, 474 |
| A jump or a queue hides its size | 24, 113 | 22, 292 | 14, 67 | 35, 428 |
| That, and counted jumps keep the movement and its slope | 11, 89 | 14, 113 | 11, 67 | 24, 202 |
| The fix | 1, 21 | 2, 8 | 7, 25 | 10, 92 |

On 1,200 new seeds of the last three families, wrong traces fall from 109 to 7, and from 114 to 9 with a restart during the drift.
With `--route-floors`, no answer is wrong in 10,000 `--fabric` seeds from 5000000, 2,500 of the first family from 5020000, 2,500 `--metro` seeds from 5030000,
2,000 swarm scenarios of seed 5000000, or 1,500 declared ones of seed 5000001. Five of those scenarios fail the `liars` rule and one the `recovery` rule, as they did before.

**Cost,** with `route_floors = true` and the seed and hosts of docs/accuracy.md. The recordings had 16 oscillators.

| Within 50 us (%) | Before | After |
| --- | --- | --- |
| `storm`, `reroute`, `reroute-colluders` | 99.9997, 100, 100 | The same |
| `storm-realistic` | 99.997 | 99.988 |
| `tuned-site-reroute-step` | 99.99 | 98.8 |
| `idle-wakeups-reroute-step` | 92.6 | 88.1 |
| `tcp-sawtooth-reroute-step` | 89.0 | 84.4 |
| `default-site-reroute-step` | 87.1 | 87.5 |
| Recorded: a detour with TCP in the other direction | 99.0 | 46.7 |
| Recorded: a 2 ms TCP queue | 100 | 98.2 |
| The five other recordings | 94.9 to 100 | The same |
| Declared bounds of `storm` (60 hosts), `reroute`, `reroute-colluders` and `route-flaps` | 99.73, 99.93, 99.75, 99.11 | 99.61, 99.89, 99.61, 98.65 |

In the first recording, the replies queue for milliseconds. Its answers rested on those blocks, which cannot rule out drift.

Tried and not kept:

- **A noise estimate that rises at once after three large deviations.** `idle-wakeups-reroute-step` answered 99.99%, because fewer changes counted, but a miss grew to 888 us.
- **Every deviation as hidden movement,** and not only its part beyond the noise. The 2 ms queue fell to 61%.
- **The oscillator's largest slope in every block with a jump or a queue.** One of the 2,000 traces stayed wrong, by 8 us. Declared `reroute` kept only 94% of its bounds
  within 50 us and `route-flaps` 78%, and the 2 ms queue fell to 45%.
