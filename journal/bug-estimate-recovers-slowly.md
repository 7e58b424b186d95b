# The estimate can stay 20 us off for ten minutes after a fault

**Partly fixed.** The known scenario is fixed in 0.6.0; its cause was [a faked shorter route that was kept](phase-likelihood.md#other-fixes), not the weights below. No promise broke, but `curlew-bench swarm` could exit with 1.

- **Found by** the swarm's `recovery` rule, in 16 of 20,000 scenarios of 8 hosts.
- **Shows as** a host that differs by 10 to 20 us from the same run without faults, five to eleven minutes after the last one.

| Cause | Fix |
| --- | --- |
| A path's average of accepted offsets took the error of its most precise offset, but kept the value of those from a holdover or a detour. It was 60 us off and claimed 2 us. | A precise offset replaces an average that is worse than the distant servers. |
| Of two near servers that differ by 20 us, the one that lost a vote was no longer accepted, so its history aged and it kept losing. | It stays accepted while it agrees with its own history. |
| **Open:** such servers are equally likely to be right. Their weights depend on the past, so a fault can move the estimate between them, in either direction. | None. Without that memory, a creeping liar wins. |
| **Open:** a near server that is still silent or distrusted after its lie or its kiss code leaves the other one to decide. | Not tried |

On seeds that had no part in the work (91002 and 91003, 10,000 scenarios each), the failures fell from 15 to 7.

## Attempts

The failures are among the 13 of seeds 28010 and 28011 and up to 4 that attempts added. The cost is that of `tuned-site-slow-liars`, with 120 hosts unless stated.

| Change | Failures | Worst host within 50 us; p99.9 error |
| --- | --- | --- |
| None | 13 | 99.7%; 36 us |
| Seven changes of constants, the best being `agreement_factor` = 10 | 6 to 13 | |
| Replace an average whose error, with the drift since, is 1.5 times the offset's | 6 | 94.9%; 72 us, with 24 hosts |
| That, and accept any rival with an aged history | 2 | A liar that creeps by 6 ppb moves the estimate by 48 us in place of under 25. |
| The second fix alone | 9 | 99.7%; 37 us |
| That, and replace an average whose error without the drift is 1.5 times the offset's | 6 | 96.8%; 45 us |
| The same, only if it is also worse than the distant servers (kept) | 7 | 99.6%; 36 us |

**Tests.** `PreciseOffsetReplacesTheHistoryOfAHoldover`, `NearServerWithAConstantOffsetStaysARivalButACreepingOneDoesNot` and
`scenarios/regressions/recovery/imprecise-history-after-holdover.toml`. `near-servers-disagree.toml` is beside it.

**Open.** One of 1,500 new scenarios of 2 hosts still fails (`swarm --seed 88123 --first 121 --count 1 --hosts 2`), and so does `swarm --seed 81002 --first 76 --count 1 --hosts 8`.
In each, a server without interleaved mode has a transmit latency of about 50 us, so it looks 25 us off, and the error after the faults is 15 to 23 us. Both recovered before the new local clock. No test asserts them.
