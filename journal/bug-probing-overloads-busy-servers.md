# Extra polls briefly overloaded a server that had no capacity for them

**Status:** fixed before any release. No answer was wrong.

The first version of [load shedding](load-shedding.md) deleted the load estimate, so a host found the capacity only by exceeding it. In congestion, servers that were slower
than about 15 us and loaded to 2/3 then had waits of 40 to 100 ms in place of 0.3 to 2.7 ms, and up to 7 points fewer bounds were within 50 us. The estimate is back.

**Tests.** `SimulationTest.FasterPollsDoNotOverloadFastServersWithManyClients` and `FastPollingTest.BacksOffWhenExtraRequestsOverloadTheServer`.
