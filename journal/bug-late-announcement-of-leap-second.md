# Old denials outvoted a late announcement of a leap second

**Status:** fixed. Release 0.7.0 also closed the limit below, by [requiring final denials always](leap-vote.md); `OutageAfterTheDenialsEndsHoldoverAtMidnight` tests that.

- **Found by** a model tester as a lead; reproduced in virtual time by a model developer.
- **Showed as** holdover answers that were 1 s wrong. Six servers denied the leap second until 19 s before it. Two then announced it, and four went silent.
- **Cause.** A quorum of denials from the month's last 40 s was final, whatever the host heard afterwards.
- **Fix.** While any server announces the leap second, only denials from the last 5 s count, or from the last poll of a slowly polled server.
  Until then the page ends 1 s before midnight. Such a *final* denial stands after a restart. A server's first announcement
  updates the page at once, and ends an inherited segment at that instant too, even without a quorum.
- **Rejected.** Requiring denials that are newer than the announcement: two liars could raise their flags in the last second, and end the answers of a host that hears the other four.
  Requiring final denials at every month end: each restart across an ordinary one would lose 3 s of answers.
- **Cost.** Beside a false announcer, a host that is down or hears fewer than three denials in those 5 s has no answers from 1 s before midnight until it acquires time again.
- **Limit.** A host that hears three denials in the last 40 s and then nothing has the same packets with and without a leap second. Those three count as liars.
- **Tests.** `LateAnnouncementTest`, whose ten cases fail without the fix, and `FalseAnnouncementTest` in `tests/host/leap_announcement_test.cpp`.

## Restarts

The model tester of that fix found two faults on the real daemon.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| Answers 1 s wrong for 52 s, after a restart 4.5 s before a late-announced leap second | Any denial in a save from the last 5 s counted as final, whatever its age | The calibration stores whether the denial is final | `SaveInTheLastSecondsDoesNotMakeOldDenialsFinal` |
| No answers for 3 s, or until a detour's end with `route_floors`, after a crash at midnight beside a false announcer | The last periodic save preceded the final denials | A denial that becomes final is saved at once | `FinalDenialTest` |

The cost is one more save a month, and the value 2 in the calibration's leap direction, which earlier builds reject. A host that crashes before that save ends has not heard the denials.
