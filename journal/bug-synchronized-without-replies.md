# The status stayed `synchronized` for 60 polls without a reply

**Found by:** the model tester of the bound.

**Symptom:** After heavy loss, an outage gave no `holdover` for a minute. With polls of 100 ms it took 40 polls.

**Cause:** The poll interval was measured between replies, and was at least 1 s.

**Fix:** Each exchange has its server's scheduled interval. A trace has no schedule, so `replay` still measures it.

**Cost:** With polls below about 0.5 s, the page is updated about once in each poll interval, so its ring covers less
time and the history grows faster.

**Test:** `StaleEvidenceTest.LossDoesNotProlongTheFreshness` and `FreshnessFollowsAShortPollInterval`.
