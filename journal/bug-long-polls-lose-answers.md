# Hosts with long poll intervals lost answers

**Fixed.** The [generations](bug-excess-lie-outlasts-liar-window.md) caused it, so no release had it.

- **Found by** the model tester of the bound's fixes.
- **Showed as** daemons that were unsynchronized for 5 to 23% of the time at 16 s polls with 30% loss, and a replay that was for 80% at 64 s, the interval after `RATE` codes.
- **Cause.** A generation starts from the nominal 500 ppm and lived for 3 minutes at any poll interval, so it learned its rate from a few exchanges.
- **Fix.** It lives for 36 poll intervals, between 3 and 12 minutes. The interval is voted, so f liars cannot move it outside the honest servers' range.
  Intervals are not saved, so a restart keeps the served generation's age as a minimum lifetime for 3 minutes.
- **Cost.** At intervals over 5 s, a lie of more than f servers can last for up to 12 minutes in place of 3. n - f liars can bring that about with `RATE` codes,
  which look like those of overloaded servers.
- **Tests.** In `tests/bound/staggered_bound_test.cpp`: `LongPollIntervalsWithIndependentPhasesKeepTheAnswers`, `PollIntervalsOfLiarsDoNotChangeTheLifetime`
  and `RestartKeepsALongLifetimeForOneLiarWindow`.

| Answered | Before generations | 3 minutes | 22 intervals, not kept by a restart | Fixed |
| --- | --- | --- | --- | --- |
| 24 simulated hosts: 16 s polls, 30% loss, queues of 300 us | 99.1% | 24.4% | 93.9% | 98.9% |
| The same, with a crash every 16 minutes | 97.3% | 25.6% | 86.3% | 97.0% |
| Replay of quiet paths at 64 s | 99.9% | 19.3% | 98.5% | 99.4% |
| The same, with a restart every 1,000 s | 99.7% | 17.3% | 75.7% | 91.1% |

A trace has no schedule, so after each start a replay needs six exchanges to infer an interval of 64 s. A daemon knows it at the first reply.
If more than f servers have not replied since the start, the lifetime stays at 3 minutes.

The tester also measured a holdover of 67 s, where the documents said two minutes. It was the same before generations, so the documents were wrong:
two minutes need a bound of about 10 us.
