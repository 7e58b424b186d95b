# A flapping link is taken for a silent rate limit

The model tester of the core cut a link six times for 8 to 11 s. Two or three healthy servers then got one poll in 3 s, for an hour or more, and the share of bounds within
50 us fell from 100% to as little as 43%. Random loss of 65% could do the same.

## Cause

Three silences that end in a pause count as a rate limit. The pause always follows the same number of lost requests, so outages of
similar length end in it every time. A silence that ends without a pause does not reset the count.

## Open

Making the second and third pause after two and four times as many lost requests fixed both cases, but was undone. Against a model of NTPsec's default limit,
the model tester of that fix measured 55 s of holdover in place of 15 s, and 203 s in place of 56 s under a stricter one.
Comparing the servers with each other would let a liar hide an honest server's limit.

The expected failures are `PollingTest.FlappingLinkIsNoRateLimit` and `RequestBackoffTest.RandomLossIsNoRateLimit`.
