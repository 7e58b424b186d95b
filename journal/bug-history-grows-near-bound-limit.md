# A bound near 1 ms wrote ten times the history

- **Found by** the model tester of the operator's tools.
- **Showed as** 279 MB of history a day instead of 21 to 30, with all servers 900 us away.
- **Cause.** While the answer would expire within 3 s, each exchange published a segment. With a bound of 950 us that is permanent, and the host also polls faster.
- **Fix.** Such a page is updated before half of its remaining time has passed, by a timer if no exchange arrives. The tester's script now measures 30 and 47 MB a day (two runs).
  A bound that is too wide to answer had the same cause, and is now published every 0.9 s: 1.0 segments a second instead of 8.1 in a scripted 3 ms detour.
- **Cost.** A narrower bound can wait up to 0.9 s for its publication, as on any other host.
- **Tests.** `BoundNearItsLimitIsNotPublishedAfterEachExchange` and `BoundThatIsTooWideIsNotPublishedAfterEachExchange` in `tests/host/page_update_test.cpp`.

## Open

An answer that lasts less than 1.8 s needs more than one segment a second, and one that lasts less than about 0.2 s gets one for each exchange.
A host whose answers are intermittent thus still writes about six times the history. Each of those segments extends an answer, so fewer would cost answers.
`BoundAtItsLimitIsNotPublishedAfterEachExchange` is the expected failure.

A spacing of 400 ms after a burst of 10, also for these segments, was tried in that test. It gave 430 segments in 100 s instead of 568, and 28% of the reads had no answer instead of 7%. It was not kept.
