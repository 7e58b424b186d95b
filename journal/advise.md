# Advising on what proves 50 us

## Problem

The bench showed a green "passed" beside 0% proved, and a new user needed nine hand-edited scenarios to find what gives 50 us.
On `realistic/default-site` no change proves anything by itself, so a ranking by the proved share is a seven-way tie.

| Change alone | Proved | Median bound | Added in the best order | Proved |
| --- | --- | --- | --- | --- |
| None | 0% | 328 us | | |
| Declarations | 0% | 120 us | 1 | 0% |
| Near source (equipment) | 0% | 125 us | 2 | 0.5% |
| Relays (equipment) | 0% | 138 us | Not chosen | |
| NIC timestamps (equipment) | 0% | 284 us | 3 | 11.8% |
| Priority | 0% | 295 us | 6 | 99.99% |
| Server updates | 0% | 319 us | 4 | 62.8% |
| Fine root distance | 0% | 319 us | 5 | 95.9% |

Configuration alone reaches 25.6%, so most of this gain needs equipment. The full runs give 99.98% on both seeds.

## The search

| Option | Runs | Result |
| --- | --- | --- |
| All 128 sets at full size (not built) | 128, of 18 CPU seconds or more; half have relays, which cost several times that | Over the two minutes, by estimate |
| Greedy by share alone | | No first step: every share is 0% |
| Greedy by share and then width, with backward elimination | 33 short and 2 full | Chosen |

Short runs have 24 hosts and 20 minutes of warmup. They keep the scored length, because `--duration` does not scale a `decay_time`.
In the six scenarios below, the final set's share in the short run is within 0.4 points of both full runs. A full run that disagrees on the goal or on a promise replaces
the short run's outcome, and the search repeats.

The world model needed no addition. Four decisions keep the gains honest:

- A declaration is 94% of the link's *lowest* delay, 160 us for 180 us. `--declare 0.94` gives 169 us, which no survey would propose for the shortest path.
- `--declare` also gives every server the fine root distance. That is worth 33 points above, so it is a change of its own.
- An event with `hosts` selects no relay, so added relays would escape their hosts' detours and liars. The event is copied to them.
- A change that breaks a promise by itself is excluded from all sets. The first version judged only whole sets, in which a further source could outvote a false declaration.

## Other inputs

| Input | Before | After | Changes | CPU seconds |
| --- | --- | --- | --- | --- |
| `six-local` | 99.98% | | None needed. Relays would lower it to 43%. | 33 |
| `busy-queues` | 0% | 100% | Declarations, priority, fine root distance | 61 |
| `relays-realistic`, `--duration 20m` | 5.3% | 99.997% | Declarations, priority | 333 |
| `storm-realistic` | 8.3% | 87.6%, missed | Five; 11.6% of the requests get no answer | 640 |
| `twelve-sites`, `--duration 20m` | 20.2% | 97.9%, missed | Declarations, 17 near sources, priority, server updates | 993 |

In 21 swarm scenarios, no change broke a promise, one met the goal, and `simulate` reproduced every figure. A 22nd, `--seed 77` number 4, was stopped after ten minutes on one
thread, while still searching. It lasts six hours and has four sites, so each run with relays simulates 24 of them for its 4 hosts.

A real survey of six loopback servers, four of them with an error of 60 us, predicted a median bound of 70.6 us, and its model gave 72.6 us. The first version
then recommended NICs for a bound that was 2% narrower and still proved nothing. Such a change must now gain 10%, and the conclusion names the largest term.

## Time

`default-site` takes 50.9, 56.2 and 57.7 s on 32 idle cores, against a goal of 120 s.

| Measure | Value |
| --- | --- |
| CPU time | 439 to 493 s, all in the simulator; no disk or network |
| Least time for that work on 32 cores | 15 s |
| Busy share of the cores | 27%; the rest waits for the end of a round |
| The six rounds that include relays (9, 6, 5, 4, 3 and 2 runs) | 8, 10, 9, 8, 8 and 6 s |
| The round of 4 runs without relays; the two full runs | 3 s; 3 s |

So the time is 3.7 times the limit. Each round needs the previous one's winner, and ends with its relay run, in which 18 relays use at most 9 threads and 24 hosts
at most 3. Starting the next round's likely runs on the idle cores would shorten it. That was not tried.

## The bound's terms

| Option | Result |
| --- | --- |
| The causes of `curlewctl status` alone | They count drift behind a queue as queueing, which suits a remedy, but gave 0.009 us of drift on `default-site`. |
| The estimator's three terms, with its path term divided by those causes | Chosen. The terms add up to each answer's bound. |
| A new tally version | Unnecessary: six named sum metrics hold the terms, and every version has that list. |

One scored probe in 127 reads the host's status. That is about 0.1% of the CPU samples on `six-local`, and no other figure of `storm` changed.
The live bench records no terms.
