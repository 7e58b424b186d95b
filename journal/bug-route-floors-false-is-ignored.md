# `--route-floors=false` is ignored (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** the score of `route_floors = true`, if the scenario has that setting.
- **Cause.** The option applied only if its value was not the default.
- **Fix.** It applies whenever it is given.
- **Test.** `test_route_floors_option_overrides_the_scenario`.
