# One host's expiry changed another host's grades (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** earlier answers that changed from `proved` to `contradicted`, on a host with an unreported freeze, once the records of its only witness had expired.
- **Cause.** An expiry kept no quiet blocks, and only those show that the servers did not step.
- **Fix.** The expiry also writes a `.quiet` file, with the periods without a step and the servers that the host accepted in each. The audit bridges expired blocks with them.
- **Rejected.** A gap in an `.evidence` file cannot count as quiet, because it may be lost blocks or an outage. Keeping each change of verdict would take 5 KB for each, for ever. A new kind of block would be damage to 0.6.0 after a rollback.
- **Cost.** One more file of about 150 bytes for each restart, outage or change of verdict, up to 10,000 of them, and one more sync in each expiry. What 0.6.0 has expired stays no witness.
- **Test.** `ExpiredWitnessTest`, which also has witnesses that must excuse nothing.
