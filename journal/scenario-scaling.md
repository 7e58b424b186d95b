# Scaling keeps every fault

**Problem.** [`--hosts`](bug-scaling-moves-fault.md) and [`--duration`](bug-duration-drops-repeated-event.md) could remove a fault, and the run then passed.

**Invariant.** The score is that of the requested scenario, or there is none.

A *group* is a run of hosts with the same site and the same events. Each group keeps at least one host, and a smaller count is refused. Boundaries move from their
proportional positions only if a group would be empty, so other runs score as before.

| Rejected | Because |
| --- | --- |
| Clamping each range into its sites | A failure can need two ranges to overlap. A new overlap can also exceed the fault model, which excuses a wrong answer. |
| Raising the count silently | The score would not be that of the requested run. `advise` and `compare` do so only for their own default. |

**Cost.** `storm` needs 7 hosts, `demo` 5 and `twelve-sites` 14.

A repeated event that starts in the warmup is split there, and its later occurrences are scaled like single events. The run is refused if an occurrence is still
lost, if the minimum downtime of 5 s joins two downtimes of one machine, or if the result is no valid scenario.
A shorter fault can still be harmless where the full one is not. Shortening them is what the option asks for.
