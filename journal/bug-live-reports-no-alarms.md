# A live run reported no alarms

- **Found by** a model tester of 0.6.0.
- **Showed as** `"alarms": {}`, although the daemons raised them.
- **Cause.** Only the simulator counted them.
- **Fix.** The bench counts the raised alarms in each history block that it reads for the refined bounds. An alarm that a daemon could not write, as on a full disk, is not counted.
- **Test.** `test_live_run_counts_alarms`.
