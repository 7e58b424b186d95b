# Two current nodes do not resume commits after one of them restarts

**Open.** Found by the model tester of the store's recovery. The asynchronous standby is down, and the synchronous one
restarts with its disk intact. Nothing is acknowledged until the third node runs. 0.4.0 resumed within 10 s. No batch is lost.

## Cause

A restarted node [does not vote](bug-store-stale-quorum.md) until the other two have a leader or all three compare their logs.

## Why the two nodes may not go on

Call the primary P, its standby S, and the third node T. P and S have the same inputs in these two cases:

1. T is down. S is killed, and restarts with its own disk after the lease has ended.
2. T is cut off from P. Then P is cut off from S too. S and T elect S and acknowledge commits. Both are killed, and S
   restarts with its disk from the moment of the second cut.

Case 2 has one old disk, and going on loses its commits. So availability in case 1 needs a step before the second
fault: P and S must remove T from etcd's members, so that T cannot be in a quorum. P alone would then
have to rebuild etcd, with a protocol that stays safe when T returns. That was not attempted.

## Test

`test_commits_resume_after_the_standby_restarts_without_the_third_node` in `test_postgres_restarts.py` is an expected failure.
