# A daemon that restarted into an outage saved nothing

- **Found by** the model tester of the core.
- **Showed as** time going backward by 14.9 s: the daemon restarted while its servers were unreachable, the page answered in holdover
  for 55 s, and after a reboot the servers were 15 s behind.
- **Cause.** Saves began with the process's first publication. The earlier daemon's segment was the better one throughout, so there was
  none, and its answers passed the saved ceiling.
- **Fix.** The daemon also saves while an inherited segment answers, and at its start if the ceiling is less than 15 s ahead. A segment
  that is being withdrawn does not count, because that save would describe it with the new settings.
- **Cost.** A calibration without a rate can be saved, if none could be restored.
- **Test.** `JumpInvariantTest.CeilingCoversTheHoldoverAfterARestartIntoAnOutage`.
