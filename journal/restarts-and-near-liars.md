# Restarts, recovery and near liars

## Problem

About one swarm scenario in 2,000 failed the saved-rate rule, the honest width or the recovery check.
Scratch generators made each kind frequent: tens of restarts for each host, faked delays, two-way
queues beside silent servers, and starts with two near liars.

## Causes, and what each change gains by itself

| Cause | Change | Result |
| --- | --- | --- |
| Up to f precise liars overruled the saved rate, often while the host waited for its ceiling | More than f paths must confirm a slope, and the first 2 s of answers keep the saved rate (measured together) | 7 of 1,000 restart scenarios failed; then 0 of 2,500. A new counter frequency is served about 2 s later, with the same time errors. |
| The scorer judged the dead daemon's page | It judges the first answer with another rate | Stricter: it never saw the new daemon before |
| A silent server's offset stayed behind when the local clock drifted | Widen it by the proved drift | 17 of 700 over 7 us; then 5 |
| | Also move it | 21 of 2,500; then 2 |
| The accepted offsets lagged in the same way | They follow a drift that n - f paths share | 23 of 2,500; then 21. It removed one 13 us spike in the swarm. |
| The median of the distant paths protected a faked short route | A weighted consensus of accepted offsets | 7 of 700; then 1 |
| Queues that changed direction looked like retracted limits | The lowest round trip must recur | One swarm failure |
| The honest width used a compensated rate bound, and exchanges that any host drops | It omits those exchanges | Under 0.3% fewer comparisons on three shipped scenarios |
| Near liars won the first votes by precision | Precision counts no more than an honest path's | 400 us liars are followed in 0.05% of the probes of the second second, down from 1.3% |

The last change, applied to every vote, cut the misses of `tuned-site` with slow liars from 5.8% to
4.2%. Its cost is a first start behind a one-way queue on all distant paths, which looks the same: with the
new constants, 7.7% of those probes miss in the second minute, up from 5.9%.

## Tuning again

The constants were tuned on 4,600 traces, with combinations that the first tuning lacked. Blocks of 7.5 s
and 9.5 s cost 0.81 and 0.75 of the time of 5.5 s, in the estimate and the route tracker. They help on
noisy paths and hurt in thermal steps, so 6.7 s was chosen. Percent of probes that were answered with an
error over 50 us, on 60 hosts of a seed that was looked at twice but not tuned on, before the last small changes:

| Traces | Before | After |
| --- | --- | --- |
| busy-queues | 2.25 | 1.85 |
| default-site | 1.76 | 0.91 |
| tuned-site, slow liars | 5.07 | 0.76 |
| default-site, detour and stepping liars | 4.92 | 3.68 |

The p99 rate error on quiet networks rose from 20 to 29 ppb. Under milliseconds of jitter the rate error rose from 199 to
235 ppb, so an uncertain rate is now served nearer to the baseline: 102 ppb.

## Failures and wrong guesses

- Refuting a short route by *current* offsets let near liars refute the true route: 4.3% misses with
  protection switches, against none.
- A rule that a tight, distant majority wins gained as much with liars as it lost behind queues.
- A higher outlier density made near liars win more often, because scattered honest paths became outliers.
- Shorter blocks in a thermal transient, and more trust in a direction without jitter, gained nothing.
- With equal weights, the tuner doubled the misses of busy-queues to follow thermal steps. A 5 ppm step
  during a detour behind a TCP queue still loses the clock: about 20% misses, down from 29%. A `prediction_scale`
  of 2.8 gave 0.8%, and a quarter to a half more misses on busy-queues and on default-site with a detour.

## What is left

Both near servers can fake a shorter route from the first start. Its end has the timestamps of a real
detour, so 11 of 4,000 such directed scenarios stayed 10 to 21 us wrong.

## Known liars

The check on five machines broke promise 2 once, by 0.9 us. Two servers were 60 us ahead and hid up to 100 us of
delay. The causal layer knew them as self-contradictory, but their few plausible exchanges looked the most precise, and
held the estimate at the edge of the bound. Such a server now votes only with the offset that was accepted earlier.
That host's largest error fell from 47 to 7 us, and from 63 to under 8 us in `known_liar_test.cpp`.
