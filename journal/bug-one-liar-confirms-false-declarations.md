# One liar got five false declarations trusted

- **Found by** a model tester of 0.6.0, on the real daemon.
- **Showed as** answers that claimed 20 us and missed by 295 us. A reroute had made five declarations false, and the host ignored them. The sixth server then lied by 300 us and reported its path's delay as residence time.
- **Cause.** The review intersected all servers' limits without a vote, so the liar's narrow interval was the proof.
- **Fix.** [The review uses the proved bound](declaration-votes.md).
- **Test.** `LiarsThatMatchFalseDeclarationsDoNotRestoreThem` in `tests/host/declaration_monitor_test.cpp`.
