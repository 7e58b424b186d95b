# A queue that followed the oscillator hid drift from the carried interval

- **Found by** the search family `--fabric`. The case was then added to the path assumption.
- **Showed as** carried ends up to 1.8 ms wrong, and one wrong rate bound, in 4 of 5,000 traces.
- **Cause.** The steadier direction limited the error of the local clock's slope. A queue that cancels the oscillator's change keeps that
  direction steady, and the other one's ramp was then taken for a queue, for steps or for noise.
- **Fix.** The assumption no longer excludes the case. What either direction's noise can hide grows as fast as the oscillator's rate may change.
  A ramp's slope counts during a step, and while the limit is extrapolated from one block to the next.
- **Cost.** With `route_floors = true`, a detour on noisy paths loses more answers; see the last table.
- **Test.** `QueueThatFollowsTheOscillatorHidesNoDrift`, and `queue-follows-oscillator-*.json` and `proofs-hide-rate-error.json` in
  `scenarios/regressions/search`.

If the requests' queue also drains at that rate, every timestamp stays constant. Those are [equal opposite ramps](bug-opposite-ramps-move-carried-end.md).

Each row adds to the one above. Wrong traces are of the eight that 0.4.0 failed with seed 2300000. The shares are of answered requests on 9 hosts of
`default-site-reroute-step` and 3 of the recording, where one host that loses its answers moves the figure by a point.

| Change | Wrong traces | Default site | Recording |
| --- | --- | --- | --- |
| The strict limits for both rows | 3, by up to 521 us | 99.1% | 100% |
| Noise hides as much as the oscillator permits | 1, by 68 us | 98.9% | 95.5% |
| A ramp's slope counts during a step | 0, but 2 of 10,000 new traces by up to 16 us, and 1 rate bound by 0.2 ppm | 97.5% | 99% |
| It also counts in the extrapolation | 0, nor any of those three | 97.9% | 99% |

The share within 50 us (%) after this fix and [the deletion of the looser limits](bug-carried-limit-takes-back-drift.md). The recordings are one-way delays from
a kernel network with TCP flows, replayed with four oscillators. The scenarios' first column is from other seeds and more hosts.

| Network | 0.4.0 | `route_floors = true` | Default |
| --- | --- | --- | --- |
| `storm` | 99.99 | 100 | 81.6 |
| `storm-realistic` | 99.99 | 99.99 | 81.6 |
| `idle-wakeups-reroute-step` | 100 | 98.2 | 26.7 |
| `default-site-reroute-step` | 97.4 | 91.2 | 26.4 |
| `tcp-sawtooth-reroute-step` | 100 | 89.7 | 26.4 |
| Recorded: a detour with TCP in the other direction | 100 | 99.0 | 38.5 |
| Recorded: a standing upload, at 8 and 64 polls a second | 100, 100 | 100, 100 | 26.2, 36.6 |
| Recorded: a 2 ms TCP queue | 100 | 100 | 44.9 |
| Recorded: TCP in both directions | 100 | 100 | 100 |
| Recorded: a start in a one-way and in a two-way queue | 96.2, 95.0 | 96.3, 95.0 | 96.3, 95.0 |

Tried and not kept:

- **Counting every change that is not a detected step in full.** No result changed.
- **Letting hidden movement grow at the proved rate limits.** It fixed all eight, but ended the answers at polls of 16 s, where a step takes a minute to detect.
- **Serving the proved rate bound if it is under 1.75 times the carried one.** It fixed the wrong rate, but not its cause, and cost the 50 us row.
- **Raising the slope's error when both directions move oppositely in one block.** The recording fell to 63%, or to 92% with a threshold of three times the noise.
