# Journal

Each `bug-*.md` file describes one bug: who found it, its cause, the fix and its cost, and its test. An open bug names its expected
failure. Every other file records one design decision, with the options that were tried.

## Redesigns since release 0.6.0

The file of each bug links to the invariant that closes it.

| Subject | Entries |
| --- | --- |
| The stream's hosts | [writer-files](writer-files.md), [host-completeness](host-completeness.md) |
| The stream's mergers | [stream-lattice](stream-lattice.md), [stream-membership](stream-membership.md), [stream-source-identity](stream-source-identity.md), [stream-retention](stream-retention.md), [stream-deletion](stream-deletion.md), [stream-readers](stream-readers.md) |
| The stream's speed | [stream-speed](stream-speed.md), [merge-segments](merge-segments.md), [stream-retrieval](stream-retrieval.md), [stream-layers](stream-layers.md), [stream-progress](stream-progress.md), [stream-peers](stream-peers.md), [publisher-cost](publisher-cost.md) |
| An overloaded fleet | [utilization-control](utilization-control.md) |
| Liars | [own-exchange-margins](own-exchange-margins.md), [declaration-votes](declaration-votes.md), [hidden-drift-margin](hidden-drift-margin.md), [accuracy-after-fixes](accuracy-after-fixes.md) |
| Settings and sources | [settings-record](settings-record.md), [leap-vote](leap-vote.md), [ptp-lock-evidence](ptp-lock-evidence.md), [transmit-timestamp-invariant](transmit-timestamp-invariant.md) |
| Restarts | [durable-ceiling](durable-ceiling.md), [ceiling-slots](ceiling-slots.md), [page-location](page-location.md), [unit-state-directory](unit-state-directory.md) |
| The audit and the merge | [audit-positive-evidence](audit-positive-evidence.md), [merge-exit-code](merge-exit-code.md), [measured-clock-steps](measured-clock-steps.md) |
| The bench | [store-checks](store-checks.md), [store-membership](store-membership.md), [scenario-scaling](scenario-scaling.md), [real-time-tests](real-time-tests.md), [weakened-tests](weakened-tests.md) |

## Redesigns in release 0.6.0

Each entry lists the bugs that it closes.

| Subject | Entries |
| --- | --- |
| Recorded events | [wide-publication](wide-publication.md), [stamp-format-3](stamp-format-3.md), [checked-merge](checked-merge.md) |
| Votes and server errors | [votes-from-configuration](votes-from-configuration.md), [declared-healthy-state](declared-healthy-state.md) |
| The bound | [bound-replay](bound-replay.md), [carried-interval-directory](carried-interval-directory.md), [quiet-direction-bound](quiet-direction-bound.md), [honest-width](honest-width.md), [shift-margins](shift-margins.md), [bound-width](bound-width.md), [refined-bounds](refined-bounds.md) |
| The estimate and polling | [phase-likelihood](phase-likelihood.md), [acquisition-rounds](acquisition-rounds.md) |
| Near sources | [ptp-sources](ptp-sources.md), [relays](relays.md) |
| The library | [ordering-calls](ordering-calls.md) |
| Restarts | [tagged-calibration](tagged-calibration.md), [clock-guards](clock-guards.md), [suspend-check](suspend-check.md) |
| The audit | [audit-evidence](audit-evidence.md) |
| The result store | [majority-store](majority-store.md) |
| The live stream | [live-stream](live-stream.md), [stream-sources](stream-sources.md), [merge-kernel](merge-kernel.md), [stream-check](stream-check.md), [stream-rollback](stream-rollback.md), [stream-overload](stream-overload.md) |
| Speed and scale | [where-the-time-goes](where-the-time-goes.md), [load-shedding](load-shedding.md), [warmup-snapshots](warmup-snapshots.md), [simulation-cost](simulation-cost.md), [audit-speed](audit-speed.md) |
| Operators | [fleet-incidents](fleet-incidents.md), [advise](advise.md) |

## Bugs on record in release 0.4.0

The outcomes are those of release 0.5.0.

The letters stand for wrong answers, lost data, hangs and outages, security, weakened tests, weakened promises, and other promises.

| ID | Subject | Outcome | Entry or reason |
| --- | --- | --- | --- |
| W-1 | A queue follows the oscillator | Fixed | [default-bound-is-not-proved](bug-default-bound-is-not-proved.md), [paced-queue-hides-drift](bug-paced-queue-hides-drift.md) |
| W-2, W-3 | Carried ends miss inside their assumption | Fixed | [carried-limit-takes-back-drift](bug-carried-limit-takes-back-drift.md) |
| W-4 | Two pages of one path | Partly open | [two-pages-of-one-path](bug-two-pages-of-one-path.md) |
| W-5 | Opposite ramps and steps | Fixed by default; partly open with `route_floors` | [opposite-ramps-move-carried-end](bug-opposite-ramps-move-carried-end.md) |
| W-6 | More than f liars outlast the window | Fixed by default; partly open with `route_floors` | [excess-lie-outlasts-liar-window](bug-excess-lie-outlasts-liar-window.md) |
| W-7 | Conversion after a step back | Partly open | [restamp-converts-unsampled-step](bug-restamp-converts-unsampled-step.md) |
| W-8 | Freezes and counter jumps | Partly open | [counter-jump](bug-counter-jump.md) |
| W-9 | False declarations | Partly open | [false-declarations-restored](bug-false-declarations-restored.md), [small-false-declaration](bug-small-false-declaration.md) |
| W-10 | A queue during a survey | Partly open | [survey-constant-queue](bug-survey-constant-queue.md) |
| W-11 | Hidden holdover of a server | Partly open | [hidden-server-holdover](bug-hidden-server-holdover.md) |
| W-12 | Two votes for one machine | Partly open | [lookups-give-one-machine-two-votes](bug-lookups-give-one-machine-two-votes.md), [two-ipv4-addresses-vote-twice](bug-two-ipv4-addresses-vote-twice.md) |
| W-13, W-15 | The estimate misses 50 us | Open | [estimate-misses-target](bug-estimate-misses-target.md) |
| W-14 | Cold starts beside near liars | Fixed | [tuning-hurt-cold-starts](bug-tuning-hurt-cold-starts.md) |
| W-16 | A correction keeps a wrong bound | Fixed | [correction-keeps-or-drops-bound](bug-correction-keeps-or-drops-bound.md) |
| W-17 | Opposite NIC adjustments | Partly open | [undone-nic-step](bug-undone-nic-step.md) |
| W-18 | Slews above 15% | Fixed | [slew-limit-below-kernels](bug-slew-limit-below-kernels.md) |
| W-19 | The audit passes wrong answers | Partly open | [audit-misses-step-during-reboot](bug-audit-misses-step-during-reboot.md), [audit-takes-drained-queue-for-new-route](bug-audit-takes-drained-queue-for-new-route.md), [audit-passes-stalled-commit](bug-audit-passes-stalled-commit.md), [retention-forgets-step-back](bug-retention-forgets-step-back.md) |
| W-20 | The 0.1.0 library on a deleted page | Open | [first-library-keeps-deleted-page](bug-first-library-keeps-deleted-page.md) |
| W-21 | A chronyd that was not restarted | Fixed | [feed-to-unrestarted-chronyd](bug-feed-to-unrestarted-chronyd.md) |
| W-22 | Slow recoveries | Partly open | [estimate-recovers-slowly](bug-estimate-recovers-slowly.md) |
| L-1 | A missing last file | Partly open | [merge-misses-last-file](bug-merge-misses-last-file.md) |
| L-2 | One copy of the results | Fixed with a second disk; one disk is a limit | [results-single-copy](bug-results-single-copy.md) |
| L-3 | Reused file numbers | Fixed | [rotation-numbers-reused](bug-rotation-numbers-reused.md) |
| L-4 | Data that is not durable yet | Limit | [unflushed-events-lost](bug-unflushed-events-lost.md). Such data was never confirmed, and lost history fails the audit as a gap. |
| H-1, H-3 | A boot, a long gap or a start behind a detour or queue | Limit | No exchange proves 1 ms, so promise 1 requires "unsynchronized". |
| H-2 | A large change in a detour | Partly open | [large-change-in-detour](bug-large-change-in-detour.md) |
| H-4, P-9 | Faster polls overload servers | Open | [fast-server-overload](bug-fast-server-overload.md) |
| H-5 | Commits stall | Fixed for a hung Patroni; partly open | [store-hung-patroni](bug-store-hung-patroni.md). A paused primary without a standby may hold the only copy, so commits wait. Open: [store-two-current-nodes](bug-store-two-current-nodes.md). |
| H-6 | Truncating the page | Limit | It needs write access, and the reader gets no answer. |
| H-7, H-8 | Gaps after a deletion, a fast reboot or a long freeze | Limit | Each refusal keeps promise 1 or 3, and the rate is kept. |
| H-9 | Frequent restarts | Fixed | [frequent-restarts-learn-nothing](bug-frequent-restarts-learn-nothing.md) |
| H-10 | Many shards | Fixed; the read-back is a limit of speed | [store-connections](bug-store-connections.md) |
| S-1, S-4, S-6 | No authentication by default, no revocation, no access lists | Limit | They need features. `docs/nts.md` and `docs/server.md` state them. |
| S-2 | A resolver lowers f | Fixed | [resolver-lowers-liar-count](bug-resolver-lowers-liar-count.md) |
| S-3 | A majority advances a host | Partly open | [reboot-disables-jump-guard](bug-reboot-disables-jump-guard.md), [majority-advances-in-steps](bug-majority-advances-in-steps.md) |
| S-5 | Liars disprove declarations | Fixed; open beside a disproved declaration | [overstated-residence-time](bug-overstated-residence-time.md), [two-liars-contradict-history](bug-two-liars-contradict-history.md) |
| T-1, P-3 | Small opposite steps | Strict again; open with `route_floors` | [opposite-ramps-move-carried-end](bug-opposite-ramps-move-carried-end.md) |
| T-2, T-5, T-6, T-7 | Weakened coverage tests | Strict again | [carried-limit-takes-back-drift](bug-carried-limit-takes-back-drift.md), [wrong-rate-bound-passes](bug-wrong-rate-bound-passes.md), [default-bound-is-not-proved](bug-default-bound-is-not-proved.md) |
| T-3, T-4 | Weakened width limits | Restored for the carried limits | The served 850 us is a fixed safety margin. One restored ramp workload is an expected failure of [opposite-ramps-move-carried-end](bug-opposite-ramps-move-carried-end.md). |
| T-8 | A weakened live test | Partly restored | Both workloads run with their own limits. The first omits the 30% agreement with `simulate`, which a loaded machine can miss. |
| T-9, T-10 | Weakened request rate tests | Strict again; open with default polling | [request-rates-miss-first-limits](bug-request-rates-miss-first-limits.md) |
| T-11 | Skipped upgrade tests | Fixed | [upgrade-tests-skipped](bug-upgrade-tests-skipped.md). Tests that need privileges still skip without them. |
| T-12 | Gaps of the independent check | Limit | Unit tests cover the directory `fsync`, and the check sets `route_floors` on hosts with detours. |
| P-1 | The paced queue in the assumption | Removed | [paced-queue-hides-drift](bug-paced-queue-hides-drift.md) |
| P-2, P-4, P-5, P-6, P-10 | Conditions on carried bounds | Gone by default; limits with `route_floors` | Apart from W-5 and W-6, the host widens or refuses, and is not wrong. |
| P-7 | Errors of the estimate as limits | As W-13 to W-15 |  |
| P-8 | A late alert for a small lie | Limit | No answer depends on the alert. |
| P-11 | Caveats of partial fixes | As their entries | W-7, W-9 to W-12, S-2, L-1 and H-3 |
| O-1, O-7, O-8, O-11 | A 50 us bound without declarations, certain merges at full rate, the bench's sampling, speed targets | Limit | They need features or speed work. `docs/accuracy.md`, `docs/merge.md` and `docs/performance.md` state them. |
| O-2 | Liars that take turns | Partly open | [liars-take-turns](bug-liars-take-turns.md) |
| O-3 | Slack in the width check | Partly fixed | `tests/bound/liar_width_test.cpp` is exact; the scorer and the independent check keep their slack. See [liars-discard-prior](bug-liars-discard-prior.md). |
| O-4 | Wrong rate bounds pass | Fixed | [wrong-rate-bound-passes](bug-wrong-rate-bound-passes.md) |
| O-5 | Order across a reboot | Partly open | [ceiling-left-behind](bug-ceiling-left-behind.md), [ceiling-without-a-disk](bug-ceiling-without-a-disk.md) |
| O-6 | The resumed rate | Limit | The 2 ppm are a checker's tolerance, and another counter has another rate. A slow read now resumes. |
| O-9, O-10 | Figures without their settings; documents that disagree | Fixed | The documents were corrected, and `replay` drops a root distance of 16 s. |
| O-12 | `replay` and `restamp` | Fixed | [replay-forgets-disproofs](bug-replay-forgets-disproofs.md), [restamp-reports-bad-input-late](bug-restamp-reports-bad-input-late.md) |
