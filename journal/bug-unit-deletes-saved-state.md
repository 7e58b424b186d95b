# The unit deleted a state directory in `/var/tmp` at each stop

- **Found by** the model tester of the operator's tools.
- **Showed as** saves that were reported as durable, and a restart without its calibration and history.
- **Cause.** The unit's private `/tmp` and `/var/tmp` were writable, and ended with the service.
- **Fix.** They are read-only, like every other directory outside the defaults, so the daemon raises `save_failed`. The manual says how to permit a directory.
- **Cost.** A `trace_file` there fails too. It was deleted at each stop before.
- **Test.** `test_unit_from_package_is_valid_and_hardened` checks the units' text. CI runs no systemd.
