# Large lies of one server at a time ended the answers

**Status:** closed by [the shift invariant](shift-margins.md).

- **Found by** the second model tester of the core, on the real daemon.
- **Showed as** a contradiction after three servers each stepped by 200 ms for 5 s, 20 s apart: 2 to 3 s without answers, or, with `route_floors = true`
  in a detour, none until the detour ended. With those servers silent there was no gap.
- **Cause.** More than f servers that had contradicted themselves within 3 minutes counted as a jump of the counter.
- **Fix.** A server that the bound excluded and that agrees with it again no longer counts. After a jump, none returns to the old bound.
- **Test.** `LargeLiesOfOneServerAtATimeAreNoContradiction` in `tests/bound/successive_liars_test.cpp`.

The model tester of the bound found two faults in that fix:

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| A false contradiction at a restart or a pause after three such lies | The state does not say which marks were outvoted, and no server is fresh at the first reply. | A saved quorum of marks counts as outvoted, because it was no contradiction. The other servers get four polls to reply. | `RestartOrPauseAfterThreeOutvotedLiesIsNoContradiction` |
| 85 s without answers in place of 2 s, if another server had a detour | That server counted towards the remaining quorum, but gave no usable limit. | By default, three marks are a contradiction once the proved interval is wider than 1 ms. | `ThreeOutvotedLiesBesideADetouredServerCostOnlySeconds` |

The next model tester of the bound found that this rule gave a false contradiction on 550 us paths, and in a detour on all paths, where it ended the answers until the detour did.
The marks were not the cause of that width, so a new bound could be no narrower. The rule now also requires that the margins have moved an end by over 100 us, to more than 1 ms
from the other end of the vote without them. No limit of the bound changes. The cost: a host that is within 100 us of losing its answers can lose them for the 3 minutes
of the marks, in place of 2 s. The test is `ThreeOutvotedLiesInAWideBoundAreNoContradiction`.

## Open

A returned server's limits are widened by its shift for 3 minutes, because its return may be [a smaller lie](bug-liars-take-turns.md). With four such servers of six, no quorum
is left for that end. Without the contradiction, a host then gave no answer for 180 s in place of 2 s, so the contradiction stays for that case.
Dropping the margin would let a large lie hide the start of a small one, which gives wrong answers.

The expected failure is `LargeLiesOfFourServersInTurnAreNoContradiction`.

The bound does not read the estimate, so it assumes the worst position of the served time. Three lies of servers that are 450 us away, beside three at 650 us, therefore still cost a needless
contradiction and 2 s, or about 10 s if a detour follows. The expected failure is `ThreeOutvotedLiesOfSlightlyNearerServersAreNoContradiction`.
