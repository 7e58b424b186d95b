# A duplicate reply to one of the first requests ended the answers

**Fixed** in 0.6.0 by [the replay](bound-replay.md), which removes only that exchange. No answer was wrong.

- **Found by** the third model tester of the core, on the real daemon.
- **Showed as** 0.55 s without answers, or 5.7 s at 16 s polls, when one of six servers answered the daemon's first request again 2 s later.
- **Cause.** A duplicate [rolls the bound back](bug-duplicated-request-timestamp.md) to before its request. At a start, there is no such bound, or it has no useful rate limits. The host then waited for its regular polls.
- **Fix.** A rollback that ends the answers starts a burst of polls. The gap is about 20 ms at each poll interval.
- **Cost.** A server can cause such a burst once in 1,024 requests.
- **Test.** `DuplicateOfTheFirstRequestKeepsTheAnswers`.

## Open

The 20 ms remain, and are that test's expected failure. Keeping the other servers' limits would be unsound, because they have advanced at rate limits that may rest on the false exchange.
