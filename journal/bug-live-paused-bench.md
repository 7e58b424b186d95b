# A paused live bench passes a scenario that it did not run

Found by the model tester of the operator's tools. A bench that was stopped from 9 s until after the end of a failing 30 s scenario reported `passed`
with 61 of 375 probes. Its threads abandoned their overdue steps 5 s after the end, and counted them nowhere.

An abandoned step now makes the run invalid. A shorter pause had the same effect on a small fleet, whose late
operations stayed below the 100 that are tolerated. That tolerance now ends at a lag of 5 s. The cost is that a small
run is invalid after such a stall of its machine. `test_paused_bench_is_invalid` in `test_live_verdicts.py` shows both.
