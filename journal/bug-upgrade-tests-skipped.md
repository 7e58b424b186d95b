# CI never ran the upgrade tests

- **Found by** a model's review of the tests.
- **Showed as** two tests that were skipped in every run.
- **Cause.** They needed a checkout in `CURLEW_PREVIOUS_CHECKOUT`, which CI did not set.
- **Fix.** `.ci/run` builds releases 0.1.0 and 0.4.0 from the history with `scripts/build-releases.sh`, and the tests run against both.
- **Cost.** Two partial builds in each CI run.
- **Test.** `tests/system/test_upgrade.py`.
