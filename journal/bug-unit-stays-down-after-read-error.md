# One read error kept the packaged daemon down

- **Found by** the model tester of the operator's tools.
- **Showed as** a unit that stayed `failed`, and a host without time, after a restart during 3 s of `EIO` from `/etc/curlew`.
- **Cause.** An unreadable configuration gives exit code 2, like an invalid one, and the units had `RestartPreventExitStatus=2`.
- **Fix.** That setting is deleted, and no unit that restarts has a start limit, which one manual restart exhausted for the model tester of this fix. Another exit code for `EIO` would have missed a file that is briefly missing or half written.
- **Cost.** With an invalid configuration, a service restarts and logs the error until it is corrected or stopped. Its state is `activating`, not `failed`.
- **Test.** `test_unit_from_package_is_valid_and_hardened` checks the units' text. CI runs no systemd.
