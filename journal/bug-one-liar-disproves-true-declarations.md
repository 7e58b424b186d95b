# One liar got five true declarations disproved

- **Found by** a model tester of 0.6.0, on the real daemon.
- **Showed as** an interval of 860 us in place of 38 us, until the operator changed five values. A short freeze had made them suspect while one near server was 200 us off.
- **Cause.** The review intersected all servers' limits without a vote. That gave the liar's interval, which excluded each declaration.
- **Fix.** [The review uses the proved bound](declaration-votes.md).
- **Test.** `NearLiarsDoNotDisproveTrueDeclarationsAfterAFreeze` in `tests/host/declaration_monitor_test.cpp`.
