# A freeze near a change of servers fails the rest of the fleet (open)

- **Found by** the model tester of [the rule for abandoned servers](bug-fleet-audit-passes-abandoned-servers.md), which introduced it.
- **Shows as** contradicted answers, before and after, on every host that keeps the earlier servers. All servers are right, and one host froze for 300 ms up to 60 s after its reload.
- **Cause.** The replaced servers count as abandoned until the new ones have their own quorum for over a minute. The doubt then has no end, and no host can be a witness.
- **Fix.** None yet. The rule stays, because without it the audit passes wrong answers. The new servers had already confirmed the earlier time, which could end the doubt. A freeze at the instant of the reload may be ambiguous.
- **Test.** None.
