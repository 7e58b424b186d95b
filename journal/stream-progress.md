# Who merges a slice, and what goes first

## The problem

In 0.6.0, one faulty host or merger could stop all copies and readers, for longer as the stream aged. Copies, revisions and retries shared one queue. Any heartbeat made a peer an owner.
A restart, or a peer's coming or going, checked every slice: 7 ms each with 4,000 sources, or 2.4 hours for a week. Slices were divided equally, so the slowest merger set the pace.

## The invariant

*A merger owns slices only while it makes progress on current ones. No kind of background work starves another, and a fault costs only the slices that it concerns.*

| File | Its part |
| --- | --- |
| `slice_queues`, `slice_scheduler` | A queue for each reason. New slices go first, copies have their own jobs, and the others take turns. Every second turn takes a queue's newest slice. |
| `peer_tracker` | A peer that was taken over must catch up, and a restarted one must also store a revision. The repair of its copies ends when it returns. |
| `new_slice_router` | Delegation, and skipping the slices that a peer has taken over |
| `source_tracker`, `failed_slices` | Three retries of an unreadable slice, and then one probe for all. A pass beyond a stuck watermark repeats only five minutes of the last one. |
| `change_log` | Late changes and revisions are united where that adds least in proportion to their age. |
| `scheduler_checkpoint`, `checkpoint_store` | The queues, and the position in each source's and peer's changes |

## Options

The alternatives were rejected on paper.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who moves a slice? | The owner delegates it instead of starting it, and only to its second merger. That one holds a copy anyway, so the holders, readers and `list-merged` are unaffected. | Idle mergers claim slices. A status is up to 0.3 s old, so they race with the owner and with each other. |
| What does a restart remember? | The scheduler's state, so that a restart is like a pause. Before a job stores an old slice, the checkpoint names its neighbourhood, which the next run announces to the peers. | One checked-up-to position, which a late change or a waiting slice of any age holds back. Manifests' modification times, which depend on the clock. |
| An old disk | A snapshot has its own old checkpoint. A copied checkpoint has another inode and is ignored, because a backup is not atomic. Change numbers carry their runs' identifiers, because they repeat after a rollback. | Trusting any checkpoint |
| Deleted files | A restart lists the names in the background | Reading every manifest |
| A failing file | A successful probe releases all failed slices | A doubling window. It can miss a few slices for ever, and a reader waits at the first. |
| The takeover timeout | 1.5 s, because a false takeover now costs a few slices | 3 s |

Two first attempts were wrong. The listing of names took any one file for a slice's data, so a deleted layer stayed unnoticed. And a merger that stopped just after its retention had run left a status with the old first slice, at which readers waited.

## Results

The model gives each merger one core, with a takeover timeout of 1 s. "Before" is the same test on a68c3bb6's scheduler, at its first seed.

| `StreamProgressTest` | Before | After |
| --- | --- | --- |
| A backlog on eight mergers, one at half speed, over one merger | 3.8 | 7.0; 6.7 in a worse seed |
| The same, live at 6.5 times one: longest delay of a copy; slices merged twice | 53 s; 33 | 17 s; 0 |
| Longest delay of a slice beside a crash loop; beside a returning merger | Unlimited; 27 s | Under 3 s; under 2 s |
| Longest delay of a copy beside an unreadable file | 4.5 s | Under 2 s |
| Added jobs of a restart; of an outage of 3 s, after 600 slices | 1,421; 1,742 | Under 100; under 200 |
| Jobs in ten minutes, after a watermark was stuck for 50 | 13,200 | Under 4,000 |

The models with random faults ran 10,000 new seeds each, and these tests 300. They found [two](bug-blocked-merger-keeps-its-slices.md) [further bugs](bug-tied-edits-unite-lifetimes.md).

Eight real mergers shared one core, and one had about half of the others' priority. Of 200 slices, it merged 12 to 14, and the others 25 to 27 each. With a68c3bb6, it merged its full share.
The counts, sampled just before the exits, summed to at most 200, and a reader checked every event. `benchmarks/stream` gave 6.57 times one merger in one run on a separate machine.

A killed merger was timed only on a machine with a load of 25 to 170, which shared the survivor's two cores. Each row has 200 sources over TLS.

| Million events a second | Takeover timeout | Survivor's load | p99 latency (s) |
| --- | --- | --- | --- |
| 60 | 1.5 s | 62% | 2.7 |
| 80 | 1.5 s | 71 to 72% | 8.0; 6.6; 3.2 |
| 80 | 3 s, alternating with those | 68 to 74% | 5.8; 5.8; 5.9 |
| 88 | 1.5 s | 93%; 96%; overloaded | 7.0; 6.0; 34 |
| 88 | 3 s | 85%; 97% | 6.0; 7.0 |

These runs neither show the target of 5 s at 90%, nor separate the two timeouts. A survivor at 90% needs ten seconds for each second of backlog, so any loss of its cores adds to the latency.
In three more runs at 88 million with 3 s, the reader exited at a false gap, because it had read the dead merger's manifest. That is fixed in the reader.

## What still depends on the stream's age

- A restart lists one name for each file, in the background.
- An edit of the hosts' lines, a rollback, another number of mergers or copies, and a peer without a checkpoint cause a check of all slices. A new index causes one of the time that it covers.
- While a peer is down, one job restores its copies.

At first a restart no longer found a damaged manifest or a truncated file that was older than 128 slices, which left such a slice with one copy.
A scrub now reads 50 manifests a second after each start, which takes under 7 hours for a week, and nothing waits for it (`test_running_merger_repairs_a_truncated_old_slice`).
