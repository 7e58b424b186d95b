# The recovery of an interrupted upgrade broke `curlewctl`

- **Found by** a model tester of 0.6.0.
- **Showed as** a `curlewctl` that could not load, after the documented `dpkg --install` on a host on which apt had not yet installed libcurl4.
- **Cause.** dpkg replaces a package's files before it checks `Depends`.
- **Fix.** libcurl4 is in `Pre-Depends`, so dpkg refuses first. The manual starts the recovery with `dpkg --configure -a`.
- **Test.** `test_refused_configuration_leaves_the_previous_release_intact`.
