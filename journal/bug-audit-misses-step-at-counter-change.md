# The audit missed a step that the system clock followed at a change of counter (fixed)

- **Found by** a model, from the limits that the documents of 0.6.0 recorded.
- **Showed as** `proved` answers before a step of the servers. The step fell into a downtime in which `counter` changed and the clock page was lost, and the system clock stepped too.
- **Cause.** If `CLOCK_MONOTONIC` and the system clock disagreed about the downtime, the audit assumed a suspend or another time namespace.
- **Fix.** An excuse needs [positive evidence](audit-positive-evidence.md). `CLOCK_MONOTONIC` measures the downtime, unless it advanced less than the counters.
- **Cost.** A suspend or another time namespace in such a downtime has the same records, and now contradicts the earlier answers unless another host is a witness.
- **Test.** `test_step_across_a_counter_change_counts_although_the_system_clock_follows_it`. The expected failure `test_suspend_or_namespace_across_a_counter_change_is_no_step` has the cost.
