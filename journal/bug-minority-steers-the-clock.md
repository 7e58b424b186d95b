# Two liars steered the time, the rate and the baseline while no quorum was reachable

The model tester of the core cut off four servers and let the other two drift by 0.09 ppm/s. The holdover error was 237 us, and the daemon saved
a rate that was 7.9 ppm wrong and a baseline that was 1.6 ppm wrong. The bound held.

## Cause

Only other servers limited a server's influence on the estimate. The local clock, the offset vote and the baseline needed no quorum.

## Fix

A block with at most f votes does not correct the local clock, only accepted offsets vote in it, and the baseline ends at the last
block that a quorum reaches. A quorum that returns after two minutes starts an acquisition, as after an outage. Without that, the holdover error
lasted for one more block. In the tester's case, the error is now 10 us, and both saved rates are within 0.1 ppm.

## Cost

Two honest servers alone no longer follow the oscillator. If its rate changes by 1.8 ppm early in such a partition, the error after 100 s is
170 us, as with no server at all.

## Open

An acquisition still uses a minority. If two liars answer first after two minutes without any reply, they move the time inside the bound for the rest of the
holdover, and a calibrated rate by up to 1 ppm. The rule above does not carry over: those replies also align the new local clock with the accepted offsets.

Tests: `MinorityTest`. Expected failure: `PointEstimatorTest.LiarsThatReturnFirstAfterAnOutageDoNotMoveTheTime`.
