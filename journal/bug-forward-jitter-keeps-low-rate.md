# Forward jitter keeps a host at a low rate after a queue in the network

**Found by** a model tester of [utilization control](utilization-control.md), before its release. Partly fixed.

**How it showed.** Six hosts polled idle servers that stamp on dequeue, with a service time of 10 to 100 us and lasting jitter in the forward direction. The network queued packets for 3 minutes, with a mean of 300 ms.
Two hours later, as few as 0.1% of the bounds were within 50 us. Without the controller, at least 99% were.

**Cause.** The network's queue halved the rate down to one request in 32 s, and activated the controller. The jitter then matched the target load at that rate, so the control never ended.

**Fix.** For 10 minutes after 256 replies in a row at the regular rate, a growing delay activates the controller with a minimum of a quarter of that rate. All twelve variants are back at 98.8 to 100%,
with 0.4 to 2.2 requests a second. Not activating it at all [left a growing fleet's overload uncontrolled](bug-late-overload-starves-new-hosts.md).

**Still open.** The rate stays low if the queue lasts for over 10 minutes, or comes before those 256 replies. One host cannot tell such jitter from a controlled server, because its own rate does not change the load.
Ending the control two hours after the last halving was tried. It lowered those five hours to 71%, so it was left out.

**Tests.** `SlowServerTest.ControlAfterSustainedRegularPollsKeepsAQuarterOfTheRate` and `LoadSheddingTest.HostsBehindForwardJitterRecoverFromAQueueInTheNetwork`.
`HostsBehindForwardJitterRecoverFromAQueueJustAfterTheirStart` expects the open bug.
