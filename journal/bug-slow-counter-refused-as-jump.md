# The drift of a slow counter is refused as a forward jump

- **Found by** a model tester of 0.6.0.
- **Shows as** the alarm `forward_jump` after an outage, and no time until `accept-jump`. The counter is over 500 ppm slow, and within `max_nominal_error_ppm`.
- **Cause.** `extrapolate_with_drift` in `src/host/jump_guard.cpp` permits a constant 500 ppm, whatever the envelope and the learned rate.
- **Fix.** Each drift in `JumpGuard` follows `max_nominal_error_ppm`, if that is above 500. That includes how far a lost page can have run.
- **Test.** `JumpInvariantTest.DriftWithinTheEnvelopeIsNoForwardJump`, and `test_slow_counter_is_no_forward_jump_after_a_pause` in `tests/system/test_forward_jump.py`.
