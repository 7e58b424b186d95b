# Extra polls briefly overload a server that has no capacity for them (open)

**Status:** a regression from [load shedding](load-shedding.md), which replaced the load estimate. No answer is wrong.

- **Shows as** waits of 40 to 100 ms, once in each hold, when congestion makes a fleet poll faster and its servers are slower than about 15 us and
  already loaded to 2/3. 0.5.0 measured that load and sent no extra polls, so its longest wait was 0.3 to 2.7 ms. The share of
  bounds within 50 us is up to 7 points below that of fixed polls. The share of answers within 50 us is the same.
- **Cause.** A host finds the capacity only by exceeding it. Hosts that miss an overload keep raising their rate, so the mean load is about 0.8, and few
  requests find the server idle.
- **Avoid it** with `min_poll_interval` equal to `poll_interval`. Hosts then still shed load.

**Expected failures.** `SimulationTest.FasterPollsDoNotOverloadFastServersWithManyClients` and `FastPollingTest.BacksOffWhenExtraRequestsOverloadTheServer`.
