# The simulator reported a lost calibration that the host had saved

- **Found by** the swarm, in about one scenario in 800. No release has the bug.
- **Showed as** promise 4 `BROKEN` after a restart into an outage and a second restart minutes later.
- **Cause.** The simulator encodes a calibration only shortly before a fault, because the next save would replace it. But
  [saves during an inherited holdover](bug-restart-in-outage-stops-saves.md) end with that holdover, so an empty file stayed. The daemon always encodes.
- **Fix.** The simulator encodes every save before the daemon's first publication.
- **Cost.** A few more encodings after each simulated restart.
- **Test.** `scenarios/regressions/saves-end-with-inherited-holdover.toml`.
