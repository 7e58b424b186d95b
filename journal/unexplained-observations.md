# Observations that nobody has explained

None has a test.

| Observation | What is known |
| --- | --- |
| `swarm --hosts 2 --declare 0.94` fails on `recovery` with `--seed 55102 --first 2276` and `--seed 55202 --first 777`. | These are simulations, with errors of 14 and 18 us inside the bound. Both pass in 0.6.0. |

## Live runs

A model tester ran `storm-realistic-short` with 510 hosts after a warmup of 12 minutes. `live` had 35% of the bounds within 50 us, and `simulate` 45%. Reading replies at the next timer explains about one point.
a68c3bb6 does that too, and it has not been examined.
