# The survey's tables lost `pool = true`

- **Found by** the model tester of the operator's tools, before any release had the key.
- **Showed as** a host without a quorum after the survey's output had replaced its server list: the pool's entries shared one vote.
- **Cause.** The key was added to the parser, but not to the survey's list of keys to copy.
- **Fix.** The survey copies it. No other key of a server is missing. There is no cost.
- **Test.** `test_output_is_a_configuration_that_keeps_the_other_keys` in `tests/system/test_survey.py`.
