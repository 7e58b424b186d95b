# Forward jitter keeps a host at a low rate after a queue in the network

**Found by** a model tester of [utilization control](utilization-control.md), before its release. Partly fixed.

**How it showed.** Six hosts polled idle servers that stamp on dequeue, with a service time of 10 to 100 us and lasting jitter in the forward direction. The network queued packets for 3 minutes, with a mean of 300 ms.
Two hours later, as few as 0.1% of the bounds were within 50 us. Without the controller, at least 99% were.

**Cause.** The network's queue halved the rate down to one request in 32 s, and activated the controller. The jitter then matched the target load at that rate, so the control never ended.

**Fix.** After 256 replies in a row at the regular rate, a growing delay does not activate the controller for 10 minutes. All twelve variants are back at 99 to 100%.
If 220 of 300 hosts join after 15 minutes, 88.3% of the bounds are within 50 us, against 89.1%. In a larger fleet, [such an overload stays uncontrolled](bug-late-overload-starves-new-hosts.md). Five hours at a load of 2 give 95.1% against 95.8%.

**Still open.** The rate stays low if the queue lasts for over 10 minutes, or comes before those 256 replies. One host cannot tell such jitter from a controlled server, because its own rate does not change the load.
Ending the control two hours after the last halving was tried. It lowered those five hours to 71%, so it was left out.

**Tests.** `SlowServerTest.OverloadAfterSustainedRegularPollsStartsNoControl` and `LoadSheddingTest.HostsBehindForwardJitterRecoverFromAQueueInTheNetwork`.
`HostsBehindForwardJitterRecoverFromAQueueJustAfterTheirStart` expects the open bug.
