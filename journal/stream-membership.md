# One table of lifetimes

**Problem.** A merger of 0.6.0 knew only its own sources file and those of its peers. It forgot a removed or replaced host, so slices became complete without its
events. An outdated list, or a wrong `from`, left gaps that nothing ended.

**Invariant.** All mergers converge on one table, which never drops a name. Only a line that has changed since a merger's last start edits it. `peer_sources`,
`list_differing_sources` and `settle_unexpected_sources` are gone.

| Decision | Reason |
| --- | --- |
| A manifest gets a new edit number only if the source's role changes | Otherwise each `to=` would rewrite every stored manifest: 1.2 million for a week. |
| A correction of `from` keeps the time since the source first completed a slice | `b`, then `b from=T`, is either a correction or a replacement without the `to=` step. The evidence of an earlier host decides. |
| A slice after `to` still lists a reachable host, and expects it if it has events there | Making the lifetime open-ended after one such event would stop all readers when that host is switched off. Extending it to the latest event would give the time before a replacement's index a gap. The table keeps those slices in up to 64 intervals, so a recomputation expects them too. One interval gave a renamed host a false gap. |
| A slice within 1 ms of a lifetime waits for the host, but gets no gap from it | It has none of the host's events, and needs only their intervals. A stored slice does not begin to wait, or the upgrade would seal complete ones. |
| Coverage belongs to one lifetime, and a line proves only its own | The old host can outlive its `to`, and a standby machine's index can be older than its `from`. Judging by the line alone gave a host that returned with its disk a permanent gap, so the table also has the time from which each index has belonged to the name. |
| An empty disk waits for a confirmed peer, or for an answer of *all* peers | With one answer, two empty disks would confirm each other. A location without a status has answered, so a new stream needs no second running merger. Two unconfirmed peers wait only for the slices before the earlier of their starts. |
| A new stream starts at the first slice without a gap, up to 3 s later | A fixed delay would drop the first events of hosts whose index is old. |

## What the model found

`MembershipWorld` adds, loses, removes and replaces hosts, with lists that reach each merger at its own pace, and with old and empty disks.

| Seed | Fault | Fix |
| --- | --- | --- |
| 27 | A tie united a wrong `from` with its correction, and the correction then looked applied | A line is a no-op only if the last lifetime is its result. |
| 2144 | An outdated edit overrode a `to`, and its merger lost its disk. The live host's line was then not accepted. | A line with the same `from` is the same host. |
| 5547 | A `to` that a merger had only at its first start made no edit, so the replacement looked like a correction, and a slice was complete without the lost host | The previous line's `to` is applied first. |
| 501501 | An old disk skipped the `to` step, and a standby machine's old index completed the lost host's slices | Before its line's `from`, an index proves only the slices since the first one that it has completed. |
| 107542 | A merger with an older table merged events after a `to`, but a later edit still excluded the host. Its file was released before its watermark had passed, which gave a false gap. | Such events raise the role at the manifest's own edit number, and a file is released by its source's coverage, not by its state. |

With the old logic put back one rule at a time, the model fails within 13 seeds for each of these: a removed name is forgotten, a name has one lifetime, an empty disk does not
wait, `to` is trusted, and a gap is final.

## Cost

With an empty disk and no answering peer, past slices wait. The slice after a lost host's `to` waits with the others if `to` is within 1 ms of its start.
A new stream's start takes up to 1 s longer while a source has no listing. [The lattice](stream-lattice.md#cost) has the CPU time.

## Not closed

- A merger with an old disk that goes from `b` straight to `b from=T` in a partition expects the old host until T. That time then has a gap, although it had no events.
- If it has no evidence of the old host either, its inputs are those of a corrected `from`. Its slices lack the host until it reaches a peer.
- An outdated edit can win if every merger that saw the later line has lost its disk. The log names the source, and the operator repeats the change.
- A line whose location changes to another machine, without a `to` or a `from`, gives the inputs of a host that has moved. If that machine's index is older, it completes the old host's last slices.
- A host that gets a later `from` and then a new index gives the inputs of a replacement without the `to` step. Its incomplete slices before that `from` get a gap.
- A single merger that loses `settings` has no other record of its removed hosts. Its stored slices keep them.
