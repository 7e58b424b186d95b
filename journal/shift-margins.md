# Shift margins from one invariant

[A later change](own-exchange-margins.md) replaced the gradual margin, the voted drift limits and the free movement of relays.

## Problem

[Liars that take turns](bug-liars-take-turns.md) need margins, but the rules that found shifts also fired on honest paths. They cost 13 points of 50 us bounds on
`storm-realistic-short`, and three quarters of the answers on a recording of two-way TCP flows. Four open bugs and the swarm's `liars` failures had the same cause.

## What triggered them

A log of each shift, with the last 16 round trips, showed five causes. The first is the largest, and is no false alarm at all.

| Cause | Why it looked like a shift, or cost width | Now |
| --- | --- | --- |
| The two servers that lie by 200 ms | Their margins included true time, so they voted as if silent. Without margins they use up the two tolerated faults, and the best honest server decides. Their return cost another 3 minutes. | A known liar has no margin, and an offset that the bound excluded is not remembered. |
| The host's own route selection | It alternates between the port with the best requests and the one with the best replies. Together, their limits are up to 100 us closer than any round trip. | Only a jump counts, and the jitter includes the other ports' round trips. |
| Two-way queues | The fastest request and the fastest reply are in different exchanges: 0.7 ms apart, where no recent round trip is under 3 ms. | Only a jump counts. |
| A false alarm's consequences | It dropped the server's rare fast limits, and three of them dropped the previous bound. | Limits stay unless they contradict each other. Dropping the bound takes 2f + 1 votes that shifted or are silent. |
| A threshold with a step | Liars narrow the drift limits by a little, and that switched on the whole margin of an honest path. | The margin is continuous in the width. |

## Design

**A server's tracked interval is never narrower than its round trip, less a tolerance.** A new limit that would break that pushes the opposite one, like mechanical backlash. The pushes add up to the server's offset,
and the margin is the range of the offsets at which it may have been honest. So a vote includes true time if its server was honest at any time in the window, and the servers that lied throughout are at most f.

A lie that one queued exchange shows only in part is pushed further by the next ones. That replaces provisional, unconfirmed and corrected shifts, three kinds of retraction, and the floor's two periods.
The round trip excludes the root distance, so a relay's moving interval is never a shift. The shift rules went from 580 lines to 440, marks included.

A known liar counts without its margin only once every other limit in the vote is newer than its lie. Until then, two long lies that have just ended may still be in the vote.

## What each step gains

`proved_within_target` on `storm-realistic-short` with a warmup of 12 minutes, 96 hosts, `--declare 0.94 --route-floors`, seeds 9952 and 9953. Each row adds to the one before.

| Step | Within 50 us (%) | Recording, answered (%) |
| --- | --- | --- |
| The old rules | 32.3, 41.7 | 24.7 |
| The pushed interval, against the lowest of 16 round trips | 33.8, 41.9 | 79.9 |
| A push is at most the limit's jump, less its aging | 40.7, 46.1 | 100 |
| A contradiction pushes to the full round trip; a swap must be whole | 33.9, 44.0 | 100 |
| No margin for a known liar; a return starts the interval again | 43.9, 46.3 | 100 |
| For comparison: no margins at all | 43.6, 46.1 | 100 |

With the full warmup and 48 hosts, seed 9952 goes from 24.3% to 38.0%; a build without margins had 37.6%.

The third row's gain was partly an error: it measured the 200 ms lie 3 ms short in a detour, which left the liars excluded from the vote.

## What failed

| Attempt | Result |
| --- | --- |
| The third-highest round trip in the tolerance, for multipath routes | 0.6 points on one seed, and wrong answers in 11 of 120 runs of liars under load |
| Each end's direct width from the tracked interval | The end of a lie passed for a swap, and the next lie had no margin: 3 of 60 runs were wrong. |
| A direct width from the saved round trip | After a restart behind a queue, both directions counted as direct. |
| Any partial swap of a detour is no shift | Safe against liars, but it hides a freeze of any size up to the detour's. |
| A mark counts as a contradiction while its margin exceeds 1 ms | Three outvoted lies at the start of a detour were a contradiction. |
| The whole margin from twice the tolerance on, in place of four thirds | 3 of 200 runs behind queues of 60 us were wrong, by up to 17 us. |
| One tracker for each source port (not built) | A lie that starts on a probe's port would have no visible start. |

## Cost

Two of four servers lie at a time, in random turns. The figure is the number of 200 runs with any wrong bound before a contradiction. Such lies are inside the fault model only if each starts with a visible shift. [Later corrections](#corrections-from-a-second-adversary) changed the last two rows.

| Paths | Lies | Old rules | Now |
| --- | --- | --- | --- |
| Quiet; queues of 30 or 60 us; 30% delayed packets; a longer route; mixed with lies of 200 ms | 250 to 600 us | 0 | 0 |
| Declared, quiet | 50 to 150 us | 0 | 0 |
| Declared, queues of 10 us | 50 to 150 us | 15, by up to 28 us | 16, by up to 25 us |
| Declared, queues of 30 us | 50 to 150 us | 68, by up to 55 us | 89, by up to 55 us |

Real swaps on a long route now get margins that the old floor missed: 2 of 1,000 traces of `--excess-lie` lose 100 to 230 more answers.
A relay's jump within twice its advertised root distance is no shift, because an honest relay makes it. A freeze is also missed inside a one-way detour that is longer than the freeze and shorter than the round trip.

## Corrections from a second adversary

A second generator ran 5,184 traces against the old rules and the new ones: 12 kinds of turns (steps, large and small lies mixed, ends that a queue, a detour, a ramp or silence hides, a changing root distance, restarts and reloads),
9 networks, and polls of 1, 4 and 16 s. Many of its lies are too small to be visible, so the old rules were wrong in 203. Each row adds to the one before.

| Step | Traces with a wrong bound | Of those, right under the old rules |
| --- | --- | --- |
| As first built | 1,082 | 905, by up to 360 us |
| A known liar needs newer *limits* of the other servers, not only replies, because a detour keeps an ended lie in the vote. Only a relay may jump by twice its root distance. | 293 | 142 |
| A margin adds the jitter and the opposite limit's drift, which hide a part of each shift | 214 | 67 |
| Half the jitter adds to the 20 us, not all of it. Any server may jump by 31 us, as two steps of NTP's root distance. | 177 | 47 |

Small lies behind declared queues of 10 and 30 us are then wrong in 7 and 58 of 200 runs, against 15 and 68 under the old rules. The corrections cost 0.9 and 0.3 points of 50 us bounds (52.8 and 55.3% to 51.9 and 55.0%), and no answer on the recording.
A margin that rises eight times as fast as the width falls, without the 31 us, gave 147 wrong traces, but put a margin on a draining queue, and widened the bound beside liars.

Six of the 47 were traced. Each has a small lie that is invisible, or only just visible. Four also have a large liar, whose old margin probably hid that. Of the 47, 42 poll every 16 s.
A liar that marks its replies as a relay's can still hide a jump of twice its root distance.

With f + 1 servers that agree with the bound but not with each other, no move of the window has a bound. Each update tried it again, and one swarm scenario took minutes. A failed move now waits for 22 s.

## Bugs that it closes

[successive-lies-end-answers](bug-successive-lies-end-answers.md), [liars-discard-prior](bug-liars-discard-prior.md),
[round-trip-floor-never-rises](bug-round-trip-floor-never-rises.md), and the gap in [detour-swap-ends-answers](bug-detour-swap-ends-answers.md). A standing queue that precedes the start and then reverses stays a limit: its packets are those of a lie.

## The swarm's `liars` failures

Twenty failing scenarios of the old rules ran again with one mechanism switched off at a time. All pass with the new ones.

| Count | Passes without | Kind |
| --- | --- | --- |
| 13 | Margins, but not without dropping the previous bound | An honest path had a margin that the estimator without the liars did not give it. |
| 7 | Either | The liars' shifts completed the f + 1 that dropped the previous bound, which had hidden a margin. |

One of the next 6,700 scenarios had a third kind, without any shift. The first bound followed a long outage, so the first half of the window was empty when it next moved. The replay then learned no drift in advance, and the rate limits
went from 15 to 45 ppm; the liars only changed by how much. The window now starts at its first exchange in that case (`KeepsTheRateLimitsOfABoundThatFollowsALongOutage`).

**One kind remains,** in 1 of the last 4,000 scenarios (number 3891 of `--seed 81006 --hosts 2`), so [liars-put-margin-on-honest-path](bug-liars-put-margin-on-honest-path.md) stays open. A standing queue of 186 us on an honest path really changed its
direction. With the liars' narrower drift limits, the interval was 154 us wide and got a margin of 179 us. Without them it was 229 us wide, inside the tolerance. Only drift limits from each server's own exchanges would remove that (not built).
