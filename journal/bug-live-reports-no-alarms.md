# A live run reports no alarms (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** `"alarms": {}`, although the daemons raise them.
- **Cause.** Only the simulator counts them.
- **Fix.** None was tried. The histories have them.
- **Test.** The expected failure `test_live_run_counts_alarms`.
