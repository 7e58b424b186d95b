# A new host whose paths were all longer than declared reported no excess

- **Found by** the model tester of operations.
- **Showed as** `server_route_excess_seconds` at 0 and the advice to add servers, with round trips of 1,016 us against 376 us declared.
- **Cause.** The delay that all paths share counted as distance, also on declared paths.
- **Fix.** Only a share that is small enough for host latency is set apart.
- **Cost.** None.
- **Test.** `NamesADetourOfEveryDeclaredPathThatPrecededTheStart` in `tests/advice/bound_diagnosis_test.cpp`.
