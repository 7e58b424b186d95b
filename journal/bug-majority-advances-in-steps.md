# A lying majority can advance a host without consent (open)

- **Found by** the model reviewer of the promises, by reading.
- **Shows as** wrong answers, with a `contradiction` alarm at each step, when more than f servers step ahead by under 1,000 s at a time,
  or by under 90 days during a reboot. After their repair the host is `behind_served_time` until an operator consents.
- **Cause.** The host follows a quorum wherever its own counter may have stopped.
- **Two worlds.** A virtual machine that is frozen twice for 900 s among honest servers reads the same counter values and gets the same
  replies as a running one whose servers step twice. So does a machine that was off for a month and has no real-time clock.
- **Removed.** An allowance now covers one jump, and ends at the next answer (`bug-reboot-disables-jump-guard.md`).
- **Not built.** A limit on the sum of the steps would need an operator for a machine that is paused for its daily backup. That
  trades an outage with honest servers for a smaller error outside the fault model, where a single step of 999 s stays wrong anyway.
- **Test.** The expected failure `LyingMajorityCannotAdvanceTheHostInSmallSteps` in `tests/host/jump_model_test.cpp`.
