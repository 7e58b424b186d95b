# Two liars steered the time, the rate and the baseline while no quorum was reachable

**Partly fixed.** The baseline and the recovery are fixed. While only the liars answer, they still steer the estimate inside its bound.

The model tester of the core cut off four servers and let the other two drift by 0.09 ppm/s. The holdover error was 237 us, and the daemon saved
a rate that was 7.9 ppm wrong and a baseline that was 1.6 ppm wrong. The bound held.

## Cause

Only other servers limited a server's influence on the estimate. The local clock, the offset vote and the baseline needed no quorum.

## Fix

The baseline ends at the last block that a quorum reaches, so it does not grow in a partition. The test is `MinorityTest.LiarsDoNotMoveTheBaseline`.

After the quorum's return, the local clock took the others' delays for new routes, and stayed 60 to 170 us off for up to 2 minutes. The host now keeps the clock's trajectory at the last block with a quorum.
If the clock has since left it by over 50 us, and both directions of f + 1 paths show that deviation, it starts a new acquisition from the baseline. The error is then at most 10 us after 5 s, and
`LiarsMoveNeitherTheTimeNorTheRate` asserts 30 us. A first version asked only for opposite changes of both directions, and so took half of a detour that had changed its direction during a crash.

## Open

Two honest servers and an oscillator that drifts inside its envelope give the same packets as two liars and a steady one. Ignoring them makes the first world as wrong as the second is now.

The liars still move the time and the local rate inside the bound, also if they answer first after an outage.

Ignoring every block with at most f votes cut the error to 10 us, but was undone. The model tester of that fix showed two worse faults without any liar.
A quorum of rate-limited servers that replied in different blocks froze the estimate, which drifted past 270 us. And a partition of two minutes
started an acquisition, which then [took half of a new detour](bug-outage-adopts-half-detour.md). A fix must count a quorum over several polls, and keep the alignment.

The expected failures are `MinorityTest.LiarsMoveNeitherTheTimeNorTheRate` and `PointEstimatorTest.LiarsThatReturnFirstAfterAnOutageDoNotMoveTheTime`.
