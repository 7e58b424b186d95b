# The audit keeps evidence instead of conclusions

## Problem

0.5.0 had 16 open or partly open bugs in the audit, the history and `restamp`, with three causes.

- **Derived state.** Before it deleted a file, the daemon ran the audit and saved that object's members as a checkpoint. Each new rule needed a new
  member, and so the checkpoint reached version 4 within one release. The daemon linked the whole audit for it.
- **Guesses.** The readers inferred which numbered files were a restored backup, and which period a fleet was meant to cover. For both, two worlds leave the same files.
- **Evidence that one host cannot have.** A step during a reboot, a disproof on a read-only disk, and a freeze all look like something harmless.

**Invariant:** the verdict is a function of the blocks that are present, and retention never deletes a block with evidence.
`RandomRetentionTest` checks it on 60 random histories of steps, freezes, reboots, outages and disproofs. After each expiry, every remaining answer has exactly the same
doubts, and the archive beside the thinned directory gives the same report, byte for byte. `RandomDeclarationsTest` thins after every block of 200 more.

A search of 900 seeds found two that differed. An expired block had the run's longest fresh interval, which dates a contradiction, so that block now stays. And missing blocks in an outage
counted as a restart, which extended later declarations backward.

## Options

Only the bold ones were built; the others were rejected by argument.

| Question | Option | Result |
| --- | --- | --- |
| Thinning | In place, under the same name | An `rsync` to an archive would replace the complete copy. |
| | One thinned file for each expired one | Each needs its first and last blocks, about 20 KB. With a limit of 1 MiB, a third of the history would stay forever. |
| | **One file for each series, filtered again at each expiry** | A quiet host keeps about 6 blocks, however old. Missing blocks must then be no evidence. |
| Identity | A series for each process | Only times could order two boots, which hides a step back across a reboot. |
| | A series with a counter in a side file | That is `history-number` again, with its corrupt, read-only and restored cases. |
| | **The newest file's series, and the time as the number** | No side file. Each start makes a new file. |
| Order | Sort the files | Copies, prefixes and thinned files overlap, and a rollback to 0.5.0 interleaves two series. |
| | **Merge blocks, and drop equal ones** | One mechanism for all of these |
| Second bound | Store its five numbers for each span | 48 bytes on 144, and a second evaluator in the grader |
| | **Store two margins around the served limits** | 9 bytes. A span's margin is its largest, which is conservative only in a holdover. |
| A step in a fleet | Apply it to every host with those servers | One frozen virtual machine would void the whole fleet's history. |
| | **Except where a host would have seen it** | Each host lists its periods without a step, and the largest step that its bounds could hide. |
| Fleet passes | Keep every host's timeline until all evidence is known | Memory grows with hosts and violations. |
| | **Read a history again only if other evidence applies** | A healthy fleet is read once. |

A wrong guess: copies of a history seemed recognizable by overlapping counter values of one boot. Two daemons on one machine have those too, so the first block in the period still decides.

## Gains, each by itself

CPU seconds for 300 hosts with one day each, three alternating runs on a loaded machine:

| Command | 0.5.0 | Now | Cause |
| --- | --- | --- | --- |
| With `--from` and `--to` | 15.2 to 15.6 | 9.9 | A 128 KiB buffer instead of one for each file, and no reads to order the files |
| Without | 29.3 to 29.8 | 10.4 to 11.2 | That, and one pass instead of two |

The evidence for the fleet takes about 4% of that time. On 14 histories with checkpoints that 0.5.0 wrote, both releases give the same durations.

## Costs

- A freeze that nothing reports now contradicts all of a host's earlier answers, unless a fleet audit has a host that saw no step. `restamp` reads one host, so it gives those only their estimates.
- Evidence is never deleted, so a host with constant alarms outgrows `max_size_mib`. A full disk cannot be freed by an expiry, which first writes the evidence.
- An answer whose interval missed true time is `proved` if the second bound shows that its time was within the tolerance. The audit grades the time, and `declarations_in_doubt_ns` shows the rest.
- A step of the system clock of under 100 ms during a restart looks like one that was undone, and makes every system time of that history `unknown`.
- A backup from other boots that was restored into a directory of 0.5.0 is graded where it lies. Its time counts, but reboots are counted in the order of the files.

## Bugs

Closed: audit-contradicts-shorter-route, audit-contradicts-old-address, two-liars-contradict-history, retention-forgets-declarations, retention-forgets-step-back, contradicted-time-fails-fleet,
stopped-host-passes-fleet-audit, late-restore-after-step-back, late-restore-deletes-newest-history, slow-restore-hides-records, audit-counts-renamed-server-twice, restamp-converts-repeated-counter, and the stale host name.

Closed if another host of the audit recorded the event: audit-misses-step-during-reboot, audit-misses-step-across-counter-change and audit-loses-unwritten-disproof.

restamp-converts-unsampled-step is closed for a restart under systemd, whose descriptor store keeps the step timer. systemd empties that store when the service stops.
