# Old denials outvoted a late announcement of a leap second

- **Found by** a model tester as a lead; reproduced in virtual time by a model developer.
- **Showed as** holdover answers that were 1 s wrong. Six servers denied the leap second until 19 s before it. Two then announced it, and four went silent.
- **Cause.** A quorum of denials from the month's last 40 s was final, whatever the host heard afterwards.
- **Fix.** While any server announces the leap second, only denials from the last 5 s count, or from the last poll of a slowly polled server.
  Until then the page ends 1 s before midnight. A denial that was saved in those 5 s stands after a restart. A server's first announcement
  updates the page at once, and ends an inherited segment at that instant too, even without a quorum.
- **Rejected.** Requiring denials that are newer than the announcement: two liars could raise their flags in the last second, and end the answers of a host that hears the other four.
  Requiring final denials at every month end: each restart across an ordinary one would lose 3 s of answers.
- **Cost.** Beside a false announcer, a host that is down or hears fewer than three denials in those 5 s has no answers from 1 s before midnight until it acquires time again.
- **Limit.** A host that hears three denials in the last 40 s and then nothing has the same packets with and without a leap second. Those three count as liars.
- **Tests.** `LateAnnouncementTest`, whose ten cases fail without the fix, and `FalseAnnouncementTest` in `tests/host/leap_second_test.cpp`.
