# A flapping link was taken for a silent rate limit

The model tester of the core cut a link six times for 8 to 11 s. Two or three healthy servers then got one poll in 3 s, for an hour or more, and the share of bounds within
50 us fell from 100% to as little as 43%. Random loss of 65% could do the same.

## Cause

Three silences that end in a pause count as a rate limit. The pause always followed the same number of lost requests, so outages of
similar length ended in it every time. A silence that ended without a pause did not reset the count.

## Fix

A rate limit lasts until the pause, however late that is. The second and third pauses now follow two and four times as many lost requests, and a silence
that ends outside a pause resets the count. Servers are not compared with each other, because a liar could then hide an honest server's limit.

## Cost

A real silent limit is found after 24 to 44 more dropped requests, with six servers. Three outages in a row that end in these three different pauses still
look like a limit. That stops the extra polls for a day; the longer interval is held only after a fourth.

Tests: `PollingTest.FlappingLinkIsNoRateLimit` and `RequestBackoffTest.RandomLossIsNoRateLimit`.
