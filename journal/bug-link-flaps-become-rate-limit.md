# A flapping link was taken for a silent rate limit

**Partly fixed.** No answer is wrong.

The model tester of the core cut a link six times for 8 to 11 s. Two or three healthy servers then got one poll in 3 s, for an hour or more, and the share of bounds within
50 us fell from 100% to as little as 43%. Random loss of 65% could do the same.

## Cause

Three silences that end in a pause count as a rate limit. The pause always followed the same number of lost requests, so outages of
similar length ended in it every time. A silence that ended without a pause did not reset the count.

## Fix

The second pause now follows only two lost requests. It ends a rate limit as a later one does, but not an outage as long as the first. The count is reset when three or more
lost requests end without a pause, and while over 35% of recent replies follow a loss.

Making the second and third pause *later* was tried first, and undone: against a model of NTPsec's default limit, it gave 55 s of holdover in place of 15 s.

| Simulated | Before | After |
| --- | --- | --- |
| Servers that are still slowed 5 minutes after 20 outages of 8 to 11 s | 77% | 0% |
| The same with outages of 3 to 12 s | 64% | 8% |
| Servers that are taken for limited within 2 hours of 65% loss | 78% | 1% |
| Holdover in the first 20 minutes, with an average limit of 1 request a second | 19 s | 17 s |
| The same with 0.8 requests a second | 52 s | 29 s |
| The same with 0.5 requests a second and 30% loss | 542 s | 804 s |

The last row is the cost: a limit behind heavy loss is found later.

Tests: `PollingTest.FlappingLinkIsNoRateLimit`, `RandomLossIsNoRateLimit` and `SilentLimitIsFoundWithinFourteenLostRequests`.

## A false limit lasted a day

The host stopped its extra polls for a day, and a second false limit in that day slowed its regular polls for an hour. A limit without a kiss code now ends after 4 minutes of replies at the regular interval.
If it returns within 4 more, it is real, and lasts a day as before. A real limit of the extra polls thus costs one more detection, of about 14 lost requests (`SilentLimitOfTheExtraPollsIsRetriedOnlyOnce`).
The two expected failures below now also assert that their false limit ends.

## Open

Outages that happen to end in all three pauses, such as 8, 4 and 8 s, give the same requests and replies as a rate limit.
The expected failure is `RequestBackoffTest.OutagesThatEachEndInAPauseAreNoRateLimit`.

The early second pause added a trigger, which the model tester of this fix found: any two lost requests between two such outages supply it. With 20% loss and two
outages of 9 s, 11 of 20 real hosts slowed a server; before the fix, none did. With 10% loss, 1 of 12 did. No further change was tried: a later second pause
is what made regular flaps a limit, and a fourth pause would delay the detection of real limits.
The expected failure is `RequestBackoffTest.TwoOutagesAndTwoLostRequestsAreNoRateLimit`.
