# With route_floors, delay that moves between the directions makes a carried end wrong

**A limit** of `route_floors = true`, and of [the quiet-direction bound](quiet-direction-bound.md). Default answers are not affected.

- **Found by** the model testers of a cluster's record and of the core, and by a test that had been weakened.
- **Shows as** carried answers up to 1 ms outside under equal opposite ramps, and 84 us outside on a declared host after 25 opposite steps of 5 us.
  A freeze during a detour in both directions leaves them wrong by the freeze, less the served distance, until the detour ends.
- **Cause.** Let true time gain e(t) on the counter, with constant delays. The apparent delays then change by +e and -e. Let it gain nothing, while the
  real delays change by +e and -e: every timestamp is the same. For any e that the oscillator's envelope permits, both worlds are possible, and their
  true times differ by e. A bound that holds in both grows like the proved one, which is the default. For the freeze, the second world is a
  route change that moves delay from one direction to the other.
- **Tried,** for the steps of 5 us, which no oscillator explains but which are close to the noise:

| Corrections of the clock that count as drift | The steps | Cost |
| --- | --- | --- |
| Beyond 12 us, as now | Wrong | |
| Beyond 1, 2 or 3 times the path's noise | Wrong | `AlternatingRampsAddUp` loses its answers |
| Beyond 1.5 us | Covered | That, and `default-site-reroute-step` answers 88% in place of 99% |
| All | Covered | That scenario answers 78%, and declared `storm` keeps 88% of its bounds within 50 us in place of 99% |

Smaller steps would defeat any threshold. Unequal ramps change the round trip, and their test is restored; see
[the deleted limits](bug-carried-limit-takes-back-drift.md).

- **Test.** The three `*ByAtMost*` tests in `tests/bound` assert that the miss is at most the delay that moved, and ends with the detour.
