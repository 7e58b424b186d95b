# The upgrade check accepted a configuration with which `curlewd` cannot start

- **Found by** a model tester of 0.6.0.
- **Showed as** a successful upgrade and endless restarts, with a missing `vmclock` or a group-writable `state_dir`.
- **Cause.** The check only parsed the configuration, and its copy of the unit lacked the settings for writable paths.
- **Fix.** It runs the daemon's own checks of the VMClock and of both directories, with those settings. With `durable_ceiling`, the state directory must be writable too.
  The directories of a daemon that another unit runs are not checked, because its user is unknown.
- **Test.** `test_upgrade_is_refused_exactly_if_a_service_would_not_start`.
