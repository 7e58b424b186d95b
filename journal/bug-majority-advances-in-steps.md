# A lying majority can advance a host without consent

**Status:** fixed by `max_forward_jump`; under a hypervisor its default of 1,000 s is a tested limit. See [the guards](clock-guards.md).

- **Found by** a model's review of the promises, by reading.
- **Shows as** wrong answers, with a `contradiction` alarm at each step, when more than f servers step ahead by under 1,000 s at a time,
  or by under 90 days during a reboot. After their repair the host is `behind_served_time` until an operator consents.
- **Cause.** The host follows a quorum wherever its own counter may have stopped.
- **Two worlds.** A virtual machine that is frozen twice for 900 s among honest servers reads the same counter values and gets the same
  replies as a running one whose servers step twice. So does a machine that was off for a month and has no real-time clock.
- **Removed.** An allowance now covers one jump, and ends at the next answer (`bug-reboot-disables-jump-guard.md`).
- **Also removed:** steps that some server does not make. After a freeze every honest server is ahead, so a server that keeps the host's
  earlier time is evidence against one. Jumps now add up for as long as a server stays behind by no more than their sum, and the limit of
  1,000 s applies to that sum. The calibration has it. Silent servers stop counting 20 s after the host has a bound again.
- **Cost.** 8 bytes in the calibration. Freezes that add up to 1,000 s need consent if one server froze with the host and has not caught
  up, or if one is silent and they are under 20 s apart.
- **Open** if all servers that answer make the steps, or if the jump comes with a reboot. A limit on the sum of all steps would need an
  operator for a machine that is paused for its daily backup, and a single step of 999 s stays wrong anyway. The system clock is no
  evidence, because it stops in a freeze too. Any rule that refuses these steps therefore also refuses the recovery from a freeze.
- **Test.** In `tests/host/jump_allowance_test.cpp`: `LyingMajorityCannotAdvanceTheHostInSmallSteps`,
  `RepeatedFreezesNeedNoConsentBesideASilentServerAndALiar`, and the expected failure `AllServersCannotAdvanceTheHostInSmallSteps`.
