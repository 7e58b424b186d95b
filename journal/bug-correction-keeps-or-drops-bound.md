# Changing one or two servers kept a wrong bound, or dropped a right one

**Fixed.** In 0.6.0, [the replay](bound-replay.md) replaced the mechanism below.

**Found by:** the model testers of restarts and of the bound; the third liar by a model developer.

**Symptom:** Behind a detour, the error of a third liar outlasted its removal. Six servers that were replaced two at a
time never ended the old answers. In the other direction, a restart with one new server, or the removal of a silent one,
ended the answers for a whole detour, and two imprecise or distant servers gave gaps of 5 ms to 8 s.

**Cause:** The host either kept the bound whole or discarded it, by a guess whether a detour was in progress. It never
asked whether the bound rested on the changed servers.

**Fix:** At each block, the estimator votes on the limits that the stored exchanges prove, from each path's last
unqueued block on. After a correction it votes again without the changed servers, and widens each end of the proved and
the carried interval by the difference. The rate limits widen by that over 20 s. Above 500 us, or without a quorum of
recent blocks, the bound is withdrawn. A withdrawn segment stays up to 0.2 s longer while the first new bound agrees
with it and cannot be served yet.

Once the servers have replied, the proved bound also widens to their limits (`bug-correction-check-widens-twice.md`).

A lower liar count dropped every path, and so ended the answers in a detour too. It now drops only the servers' causal
limits, which may include the earlier liars'.

**Cost:** One more vote for each block. The margin is measured on the local clock, so it is an estimate; inside the
fault model the old bound is right without it. A correction in the first 16 s of a bound acquires it again.

**What failed:** One margin for both ends added up at the end that a detour cannot prove again, and lost the answers
after a few replacements. A second estimator that takes over once it can be served was rejected by reasoning: behind a
detour it never can, so the third liar's error stays.

The first margin left out the servers' errors, and the model tester of the bound got answers 177 us outside by removing
a false `max_error` two servers at a time. It also forgot a tighter proof at the next block, which a restart's first
replies replaced with a loose one.

**Test:** `ServerCorrectionTest`, and `ReloadInvariantTest.AnswersHoldTrueTimeThroughAnySequenceOfChanges`.
