# Observations that nobody has explained

None has a test.

| Observation | What is known |
| --- | --- |
| `swarm --hosts 2 --declare 0.94` fails on `recovery` with `--seed 55102 --first 2276` and `--seed 55202 --first 777`. | These are simulations, with errors of 14 and 18 us inside the bound. Both pass in 0.6.0. |

## Live runs

A model tester ran `storm-realistic-short` with 510 hosts after a warmup of 12 minutes. `live` had 35% of the bounds within 50 us, and `simulate` 45%. Reading replies at the next timer explains about one point.
a68c3bb6 does that too.

A part is the hand-over, which is a crash of each daemon. With `--duration 2m` it comes 12 s before the faults: `simulate` then has 7.0% of the bounds within 50 us, and 5.0% with such a crash.
`live` has 4.7% with 40 hosts and 4.8% with 510, so the size of the fleet is no cause there. A crash 60 s ahead, as in a run of 10 minutes, costs `simulate` 0.1 points.
In that run, `live` with 510 hosts on an overloaded machine still had 9.9% against 11.2%.
