# Observations that nobody has explained

None has a test. The first was seen on real programs, on a heavily loaded machine.

| Observation | What is known |
| --- | --- |
| Beside liars in turns, proved answers missed by 184 us for 20 s after a month's end, and by 10 us in a control. | No simulation repeated it. Two ways to lose [the shift margins](own-exchange-margins.md) were then found by reading and closed, and the case passed twice. |
| `swarm --hosts 2 --declare 0.94` fails on `recovery` with `--seed 55102 --first 2276` and `--seed 55202 --first 777`. | These are simulations, with errors of 14 and 18 us inside the bound. Both pass in 0.6.0. |

## Live runs

A model tester ran `storm-realistic-short` with 510 hosts after a warmup of 12 minutes. `live` had 35% of the bounds within 50 us, and `simulate` 45%. Reading replies at the next timer explains about one point.
a68c3bb6 does that too, and it has not been examined.
