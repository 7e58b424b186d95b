# With default settings, answers behind a detour excluded true time for minutes

- **Found by** the model tester of a cluster's record, on the real daemon. The documents had excluded the cases from the promise.
- **Showed as** `route_compensated` answers up to 1,058 us outside their bound for up to 175 s, while a queue of the requests
  drained and one of the replies filled, and up to 747 us outside while a queue followed the oscillator.
- **Cause.** A carried end is right only if the path behaves, and `route_floors` was on by default. Equal opposite ramps have the
  timestamps of drift, so no host can check that.
- **Fix.** `route_floors` is false by default in the daemon, `replay` and the bench, so every default answer is proved. The value
  true is the operator's declaration about the network. `status` names it while a detour has ended the answers.
- **Cost.** A host behind a detour or a standing queue of 2 ms on most paths is unsynchronized after about two minutes, and a declared host
  leaves 50 us within seconds. `storm` answers 82% of its requests in place of all. docs/accuracy.md has every scenario with both values.
- **Test.** `tests/bound/default_bound_test.cpp`, `test_long_detour_is_answered_only_with_route_floors` and `test_detour_status.py`.
  The swarm, its regression scenarios and the searches run with both values.

No margin closes the gap. These variants were measured on release 0.4.0. The first two columns are the share of requests answered within 50 us
(200 hosts, one seed). The last counts traces with a wrong answer among 5,000 of `search-bound.sh search --fabric --seed 2300000`, undeclared and declared.

| Variant | `storm` | `storm-realistic` | Wrong traces |
| --- | --- | --- | --- |
| 0.4.0 | 99.9999% | 99.997% | 4 and 4 |
| No 50 us row; the ordinary limit's movement doubled | 99.9999% | 99.60% | 2 and 3 |
| No 50 us row; the strict limits for the 850 us row | 99.9999% | 99.98% | 1 and 2 |
| That, and never tighter than holdover at the rate of the last proof | 97.1% | 97.3% | 1 and 2 |
| Proved ends only | 81.7% | 81.7% | 0 and 0 |
