# A change of counter forgot the holdover that the page had served

- **Found by** the model tester of the core.
- **Showed as** answers 9 s backward after a restart with another `counter`, 15 s after the last publication, with servers that were behind.
- **Cause.** The reset of the page keeps the start of the last segment, because the new counter cannot tell how far that segment ran.
- **Fix.** The daemon first ends the old segment on the old counter. If the counter itself was reset, the saved ceiling applies.
- **Cost.** A change from the TSC delays the start by 10 ms.
- **Test.** `tests/system/test_directory_faults.py`: `test_change_of_counter_keeps_the_order_of_holdover_answers`.
