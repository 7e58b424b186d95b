# The honest width comes from a second estimator

**Problem.** The `liars` rule compares each answer with the width that the host would have if its liars were silent. The scorer computed that
from one exchange of each honest server, plus its own copy of the host's shift margins. The copy had to follow every change of the bound, so it could not judge a rewrite.
It also missed some margins: 46 of 20,000 swarm scenarios failed the rule.

**Chosen.** `HonestBound` wraps the host's estimator. Four minutes before a lie, it starts a second production estimator from the first one's saved state. Both then get the same
calls, but the second gets no exchange of a liar. A host without liars has no wrapper. It closes the scorer's half of [round-trip-floor-never-rises](bug-round-trip-floor-never-rises.md).

The first guess was that the two widths would be equal to a few nanoseconds, as in `liar_width_test.cpp`, and that every excess would come from different starting states. Both were wrong.
Each row adds to the one before. The first four are 400 scenarios of `--seed 7101` with 16 hosts; the later three of them reran only the 35 failures.

| Step | Failing scenarios |
| --- | --- |
| An independent estimator, started empty and updated at each publication | 35 |
| Started from the host's state, and driven by the same calls | 28 |
| Compared only after 30 s of answers and of n - f honest replies, as before | 18 |
| The widest interval of the last 30 s in place of the current one | 4 |
| The host's further margin on an honest path, up to half of the width | 6 of 1,000 new ones (`--seed 7102`, 6 hosts) |
| The same for that path's limits, and at least the vote on the honest servers' current limits | 2 of 1,000 new ones (`--seed 7103`, 4 hosts) |

With the replayed bound, 11 of 5,000 further scenarios fail the rule. That is [a bug of the bound](bug-liars-put-margin-on-honest-path.md), so the rule was not widened again.
A window of 3 minutes in place of 30 s left 3 of the 4, and a quorum of 90 s left all 4, so neither was kept.

**The bound is not monotonic in its inputs.** The comparison found three ways in which further servers widen it for seconds to minutes. None makes an answer wrong, and truthful servers do the same.

1. They give a young window its quorum sooner, so the host leaves a holdover that was still narrower.
2. They narrow the rate limits, with which the host then sees a real shift of an honest path, and gives it a margin.
3. Their shifts count toward the f + 1 that [discard the previous bound](bug-liars-discard-prior.md).

The rule allows for these and for nothing else. The allowance for the second reads the host's diagnostics, so it is capped: an estimator that gave every honest path a margin would still fail.
A planted widening by a quarter fails the rule in `EstimatorThatLiarsWidenBreaksThePromise`.

**Later.** [Margins from a server's own exchanges](own-exchange-margins.md) removed the second effect, and the third had been closed before. Both allowances are deleted, and only the 10% over 30 s remain.

**Not built then.** A third estimator with the liars' replies made truthful would be the exact control for the second effect only while the lie is small, and would triple the cost. Detecting a shift with the rate limits of that
server's own exchanges would remove the effect itself.

**Cost.** The wrapper must override every virtual function of `Estimator`. `SecondEstimatorChangesNoAnswer` compares a run with and without it.
