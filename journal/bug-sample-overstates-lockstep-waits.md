# A sample overstates the waits at one slow server in lockstep

**Found by** a model tester, who checked the tests that [utilization control](utilization-control.md) changed. Open.

**How it showed.** 399 hosts poll in lockstep within 202 ms, and one of their six servers needs 500 us and stamps on dequeue. Its `quiet_mean_wait_us` is 1,156 with all hosts, and 2,254 with a sample of 18.
Before that change, it was 2,557 and 2,962. With six such servers, the two agree within 15%.

**Cause.** From reading: `BackgroundHosts` spreads its representatives evenly over the poll interval, also in lockstep. Most of them then miss the burst in which their hosts' requests wait, and shed less load. Only the bench's samples are affected.

**Test.** `LoadSheddingTest.BackgroundHostsInLockstepQueueAsAWholeFleetDoes` expects the open bug. It replaces this case of `ServerQueueTest.BackgroundLoadMatchesWholeFleet`, whose reference fleet never sheds load.
