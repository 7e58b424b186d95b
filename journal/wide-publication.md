# The estimate and the proved interval at any width

**Problem.** Past 1 ms the daemon published a segment without any lines. In `storm`, 18.4% of the probes had no time, although the estimate was within
microseconds throughout, so recorded events lost their time for good.

**Invariant: a segment carries all that the host knows about its counter values, and an interval only where it is proved.**
`FixedPointTest` and `WideIntervalTest` check it on random publications, and `HostFixture` checks every wide interval in every test of the host.

## Where to store it

| Option | Result |
| --- | --- |
| A second ring behind the page | Exact, but the history, the ended pages and the commit protocol would each need a second copy. |
| A new page version | Breaks running readers. |
| **Unused fields of the segment** | Chosen. Released readers stop at `span_ticks`, so a segment without answers has room for its lines, and `flags` had 30 free bits. |

The history already stores whole segments, so its format did not change. The inline read is the same code.

The 28 bits hold a second span, and the margins from `route_compensated` limits to the proved ones. The margins are powers of two, so that interval can be
about twice as wide as the proof. It is used only once carried answers have expired under a dead daemon.

## What was wrong at first

- The curvature covers higher-order terms only within 1 ms. The random test found an interval 900 ns short, for a publication that was 17 s old at a rate change
  of 42 ppm/s. The builder now covers the age, readers add 1/64, and the interval ends at a rate change of 1/256.
- A restart took any segment without an answer for a contradiction after the save, and discarded the saved bound. In a detour that also loses the estimate. Only a segment without an interval counts now.
- In a refused backward jump the served time stands still, which gave all events of a minute one time. Withholding the time instead kept the host's own line, but the audit lost its
  evidence of the step. Such a segment now records the servers' line.
- `start_time_ns` cannot start the estimate's slew: it is the floor of later answers, and a wide estimate may be seconds ahead. The slew is defined by its end instead.
- Without exchanges, a wide segment was never renewed. Its own limits are over 400 ms apart after 34 minutes, and the estimator's 170 ms. It is now renewed every 10 s.

## Results

`curlew-bench simulate --hosts 96`, with default settings:

| Scenario | Answered | Recorded within 50 us | Wide intervals | Of which hold true time |
| --- | --- | --- | --- | --- |
| `storm` | 81.6% | 100% | 126,819 | 100% |
| `storm-realistic` | 81.6% | 100% | 126,942 | 100% |

On a loaded machine, three alternating runs of `now()` gave 25.0, 25.2 and 25.2 ns with release 0.5.0, and 23.5, 25.1 and 24.3 ns with this change and the check for VMClock.
