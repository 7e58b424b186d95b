# Shift margins from a server's own exchanges

## Problem

[The shift margins](shift-margins.md) had five holes, through which liars in turns got wrong proved answers or widened the bound:

| Hole | Bug |
| --- | --- |
| A contradiction, a failed replay or a host's new acquisition dropped every margin. | [visible-lies-in-turns](bug-visible-lies-in-turns.md) |
| Detection used the voted rate limits, so liars could switch on an honest path's margin. To limit that, a margin rose gradually from the tolerance on, and left a part of each small lie in the vote. | [liars-put-margin-on-honest-path](bug-liars-put-margin-on-honest-path.md), [lie-starts-without-its-margin](bug-lie-starts-without-its-margin.md) |
| The declared bound decided which offsets to forget, also for the bound without declarations. | The same |
| A server that claimed to be a relay could step by twice its root distance. | The same |
| A restart or a retraction dropped the tracked interval, so the next shift was invisible. | [duplicate-reply-hides-step](bug-duplicate-reply-hides-step.md) |

## Invariant

**An honest server's margin depends only on its own exchanges. No declaration makes a margin smaller, and only a jump of the counter ends it early.**

- `ServerDriftTracker` limits the drift from one server's exchanges. The whole margin then applies from the tolerance on.
- An offset is forgotten, and a liar is known, only if the bound without declarations excludes it. One set of margins serves both bounds, so the log needs no second one.
- `PreviousBound` keeps the last interval before a contradiction. After a jump of the counter, more than f servers are outside it at one instant and hardly any contradicts them, and the margins are dropped. Liars in turns return to it, or leave two servers inside it, and the margins stay.
- The calibration has each server's tracked interval, and has the margins even while there is no bound.
- A mark with a margin is no contradiction, and neither is a reply that contradicts itself. That deletes the flag for explained marks, and closes [single-bad-replies](bug-single-bad-replies-end-answers.md) and [restart-counts-ended-lies](bug-restart-counts-ended-lies.md).

## The traces

The generator of the earlier 5,184 traces was never committed. `tests/bound/liar_turn_trace.cpp` rebuilds it from its description: 12 kinds of turns, 9 networks, polls of 1, 4 and 16 s, and 16 seeds.
It also checks the answers after a contradiction and the bound without declarations, so its counts are higher. A wrong trace is *visible* if, by the ground truth, each lie of the preceding 3 minutes
started with a shift that 0.6.0's manual called visible: twice the tolerance beyond the drift at the published rate limits. A restart, a contradiction or a relay's root distance excuses nothing.
`build/test-bin/bound_test --gtest_filter='*LiarTurnTest*'` runs them.

| Estimator | Wrong traces | Visible |
| --- | --- | --- |
| 0.5.0 | 1,298 | 218 |
| 0.6.0 | 1,493 | 303 |
| Now | 136 | 0 |

Of these, about 100 are of the two kinds in which silence or a detour hides the end of a lie, and 27 have lies of 50 to 150 us. Twelve were right with 0.5.0, and three with 0.6.0.
Each follows [an invisible start](bug-lie-starts-without-its-margin.md#starts-that-no-rule-can-see).
The earlier 23 traces cannot be identified without their generator. Six further sets of 5,184 seeds had one visible trace, wrong by 79 us: at 16 s polls behind queues of 60 us, its root distance fell by 235 us as the lie began.

`LiarSilenceTest` in `tests/host/liar_silence_test.cpp` runs the whole `Host` twice, with two adversarial liars and with them silent, through outages, slow servers, freezes, reroutes and restarts.
It compares the widths and the declarations, and checks true time under short turns. CI runs 120 seeds, and 1,500 passed.

## What failed

| Attempt | Result |
| --- | --- |
| Drift limits that assume a constant route at every poll rate and over any span | They were narrower than the voted ones, and left 4 visible traces wrong. But on a multipath route the first slopes were 40 ppm off. Each exchange then looked like a shift, each shift discarded the samples, and the margins grew to 14 ms. |
| Only the drift limits that the server's exchanges prove | An honest server is always inside them. They are 12 ppm for a round trip of 500 us, which hides 200 us at 16 s polls: 230 traces were wrong, 6 of them visible. |
| The central half of the proved limits (not built) | While the rate ramps at the envelope's limit, the true drift is near one end, so all servers would shift at each slow poll. |
| Keeping the margins after every contradiction (not built) | A frozen counter would cost 3 minutes of answers in place of 2 s. |
| Keeping them after a contradiction that precedes the first bound | Three liars that returned left a bound 200 ms wide for 3 minutes. There is no earlier interval to keep, so those margins are dropped. |
| Every server that overlaps the last interval supports it | Two distant servers then kept the margins of a 3 ms freeze for 3 minutes. One that also overlaps the new time now counts as silent. |
| A jump once the *last* exchanges of f + 1 servers are outside it | Liars that fell silent counted, and a trace was wrong by 200 us. Their exchanges must now enclose one instant. |
| A retracted end that recovers at the server's own drift limits | In the vote, the stale limit ages more slowly. 8 of 1,500 runs of the whole `Host` were wrong by a few microseconds. It now recovers at the narrower of the two. |
| Own drift limits that age while a server alternates | After 10 minutes they were 70 ppm wide, and would have hidden the steps. They now stay while the shifts alternate. |
| No free movement for relays at all | An honest relay got a margin of 61 us when one end narrowed after the other had aged. It may now use what its opposite end had already moved. |

The limits that are used are the proved ones at polls under 2 s. At slower polls, slopes over 12 s or more also assume a constant route, inside the proved limits, and three shifts in one direction discard that assumption.
Six consecutive shifts in one direction that add up to twice the round trip show that even the proved limits were learned from a lie. The server then learns them again, and does not vote for 3 minutes.
Without the condition on their sum, a two-way detour in the first seconds silenced all six honest servers (`ClonedCalibrationTest`).

A first exchange behind a queue shows only a part of a lie. The next four now add what the same limit moves further, which removed the last visible trace.

## Cost

24 hosts, `--seed 9952`, 45846d31 and then this change alone, in percent. No answer was wrong.

| `route_floors` | `storm-short`: answered; declared bound within 50 us | `storm-realistic-short`: the same |
| --- | --- | --- |
| `false` | 79.7, 79.6; 75.2, 75.1 | 79.3, 79.2; 48.4, 48.2 |
| `true` | 100, 100; 94.2, 94.4 | 99.9, 100; 48.9, 47.9 |
| `"quiet_direction"` | 100, 100; 75.1, 75.1 | 100, 100; 48.2, 47.5 |

`compare_builds.py` gave 72.66% and 72.39% of declared 50 us bounds on 120 scenarios, together with [the review of declarations](declaration-votes.md). None lost 5 points.

**Open:** an honest relay whose ends jump in the same direction now gets a margin. With six relays that redraw both ends within 900 us every 8 s, 171 of 600 s have no answer, against none in 0.6.0.
`relays-realistic` keeps all answers. `RelaysWhoseEndsJumpBothWaysKeepTrueTimeButCostAnswers` asserts it.
It has two worlds. Each such jump is also a visible step of a liar that claims to be a relay, and four relays that jump are then two pairs of liars in turns, which the fault model permits.
A vote that holds in that world must span each relay's earlier intervals, which here reach 900 us on each side before the path's 150 us.

Outside the fault model:

- A host follows four of six servers that step together after 3 minutes, not 2 s. Five, or four beside a silent one, still take 2 s.
- Two liars that keep the time from before a freeze delay the recovery by 3 minutes. The packets are those of four liars in turns beside two honest servers.
- A queue that changes its direction by one to two tolerances gets the whole margin.
