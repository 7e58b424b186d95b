# At long poll intervals, a reload that lowered `tolerated_liars` cost answers

**Found by:** the model tester of the core.

**Symptom:** At 16 s polls, 7 of 8 hosts lost 4 to 25 s of answers within 70 s of the reload.

**Cause:** Discarding a server's exchanges also reset its poll interval to 1 s. The lifetime of the generations fell to 3 minutes, and those that had learned the rate expired.

**Fix:** The poll interval is kept.

**Test:** `StaggeredBoundTest.LowerLiarCountKeepsTheLifetimeOfSlowPolls`.
