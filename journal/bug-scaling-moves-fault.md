# `--hosts` removes a fault, so that a failed run passes (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** `passed` with `--hosts 100` for a fault of a site's last rack, and "No change is needed" from `advise`.
- **Cause.** Each boundary was rounded by itself, so a range could move to the next site, and a site could lose its hosts.
- **Fix.** Every group of hosts keeps one: [scenario-scaling](scenario-scaling.md).
- **Test.** `KeepsEachCombinationOfASiteAndEvents`.
