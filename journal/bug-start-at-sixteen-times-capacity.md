# A fleet that starts at 16 times its servers' capacity never recovers

**Found by** the measurements of [load shedding](load-shedding.md#revision-evidence-of-load).

**How it showed.** With unlimited queues no host ever answered, and the wait grew to hours.

**Cause.** A host accepted replies to its last eight requests. The first reply of half of the hosts came later than that, so they saw an outage and kept one request a second.

**Fix.** The window is 32 requests, as for NTS. A first reply takes at most as many seconds as the load, and the lowest rate fits a load of 32, so the window covers each fleet that can recover.
The queue peaks at 130 s and drains in 7 minutes. The cost is 2 KB for each server of a host. Slowing down in silence was not tried, because it would delay the first answer of each host that boots before its network.

**What remains.** At one request in 23 s, a sample on 50 us servers has all answers within 50 us after 15 minutes, but only 1% of its bounds. A whole fleet of 2,000 hosts on 8 ms servers answers 87% of the time
after 12 minutes and 93% after 19: any wait there is longer than the widest answer, and a path gets a request without one every 80 s.

**Test.** `LoadSheddingTest.FleetThatStartsAtSixteenTimesTheCapacityRecovers`.
