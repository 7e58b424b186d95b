# Faster polls of 100,000 hosts overload 5 us servers

**Status:** the long waits are fixed by [load shedding](load-shedding.md). The queue swell remains an expected failure.

In congestion the hosts raised their rates together, and requests waited for over a second before they backed off. No answer
was wrong. The load estimate exempted servers with a service time of up to 6 us, because 2 us of jitter hides their queue.
Removing that exemption did not shorten the waits, and cost `storm-realistic` 3 points of bounds within 50 us.

The longest wait is now under 20 ms. The queue swell is still far above that of fixed polls, because the hosts find the capacity by exceeding it.

**Tests.** `SimulationTest.FasterPollsOfAHundredThousandHostsOnTheFastestServers` and `LoadSheddingTest.CongestedFleetKeepsTheServersQueuesShort`.
