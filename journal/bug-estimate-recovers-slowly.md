# The estimate can stay 20 us off for ten minutes after a fault

**Open.** The error is within 50 us and inside the bound, so no promise breaks, but `curlew-bench swarm` exits with 1.

- **Found by** the swarm's `recovery` rule, in 16 of 20,000 scenarios of 8 hosts.
- **Shows as** a host that differs by 10 to 20 us from the same run without faults, five to eleven minutes after the last one.
- **Cause.** Not isolated. The four shrunk scenarios share no fault: a holdover of all servers, a reboot into a deep queue, flapping routes, and TCP flows with liars.
- **Tried.** Each of seven changes to the offset's constants left 6 to 13 of the 16 failing, against 13 without a change. The best was `agreement_factor` = 10, which
  suggests that near servers stay outliers beside the others' history. It was not kept, because that factor is what stops a creeping liar, and there was no time to measure the cost.
- **Test.** The expected failure `HostRecoversAfterAHoldoverOfAllServers`.
