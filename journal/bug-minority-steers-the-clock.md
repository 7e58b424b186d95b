# Two liars steered the time, the rate and the baseline while no quorum was reachable

**Still open** in 0.6.0. The lie is inside the oscillator's envelope, so ignoring it means holdover in every partition that leaves only the near servers.
That part is a limit. The slow recovery is not: four honest servers answer again, and 15 s later the error is still over 100 us.

The model tester of the core cut off four servers and let the other two drift by 0.09 ppm/s. The holdover error was 237 us, and the daemon saved
a rate that was 7.9 ppm wrong and a baseline that was 1.6 ppm wrong. The bound held.

## Cause

Only other servers limited a server's influence on the estimate. The local clock, the offset vote and the baseline needed no quorum.

## Fix

The baseline ends at the last block that a quorum reaches, so it does not grow in a partition. The test is `MinorityTest.LiarsDoNotMoveTheBaseline`.

## Open

The liars still move the time and the local rate inside the bound, also if they answer first after an outage.

Ignoring every block with at most f votes cut the error to 10 us, but was undone. The model tester of that fix showed two worse faults without any liar.
A quorum of rate-limited servers that replied in different blocks froze the estimate, which drifted past 270 us. And a partition of two minutes
started an acquisition, which then [took half of a new detour](bug-outage-adopts-half-detour.md). A fix must count a quorum over several polls, and keep the alignment.

The expected failures are `MinorityTest.LiarsMoveNeitherTheTimeNorTheRate` and `PointEstimatorTest.LiarsThatReturnFirstAfterAnOutageDoNotMoveTheTime`.
