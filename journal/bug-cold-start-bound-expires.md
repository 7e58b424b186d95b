# A wide bound expired between the polls of a cold start

**Fixed** in 0.6.0 by [one rule for the polls of a start](acquisition-rounds.md), with interleaved servers too. No answer was wrong.

- **Found by** the model developer who reran the reproduction of [duplicated requests](bug-duplicated-request-timestamp.md).
- **Showed as** 85% to 94% of reads answered from 2 s to 17 s after a start behind a 400 us queue in the host's own device. Release 0.4.0 answered all.
- **Cause.** That fix counts the queue as delay, which left under 250 us to the 1 ms limit. An unknown rate adds 500 us a second, and the burst of polls ends after 1.3 s.
- **Fix.** While the rate is uncertain by over 300 ppm and the bound would pass 1 ms within 0.5 s, a round lasts 320 ms. Three runs answered 98.7% to 100%, beside 92.3% to 94.3% without it.
- **Cost.** Such a host sends about 10 more requests to each server in its first seconds, and polls 10% more slowly until that is compensated.
- **Rejected.** The driver's timestamp, which gives wrong answers if a copied request's original is lost. A longer burst for all hosts, which loads the servers without a gain.
- **Test.** `ColdStartPollingTest`.

## Open

The model tester of this fix still lost answers with interleaved servers: 1.1 to 1.5 s with two near servers down, and 6 s instead of 12 s at 750 us each way.
By reading, the 0.5 s horizon ignores the age of interleaved exchanges. No further fix was tried. The expected failure is `ColdStartPollingTest.WideBoundKeepsAnsweringWithInterleavedServers`.
