# The name in an NTS redirect was not resolved again

**Fixed.**

- **Found by** reading the code; a model developer reproduced it on the real daemon with chronyd.
- **Showed as** two votes for one machine, after that name gained or moved to an address that another entry listed.
- **Cause.** Only key establishment resolved the name, and a session lasts up to 28 days, across restarts too.
- **Fix.** The session stores the name, and each lookup of the entry resolves it. A result that has the address in use adds its other addresses to the aliases.
  Thirty equal results without it renew the keys. A result without that address's family is ignored, because a failed query gives one.
- **Cost.** One more lookup a minute for such an entry. `nts-sessions` has version 3; a session from an earlier version gets the name with its next keys.
- **Limits.** A move counts after 30 minutes, and needs the key server. The redirects of a pool are not resolved again, because their new addresses are other machines.
- **Rejected.** Hourly key establishment, with which a balancing key server would replace the learned path each hour. Taking every result as aliases, with which a short resolver error would join all votes for an hour.
- **Tests.** `RedirectNameTest`, and `check_redirect_name_gains_a_listed_address` and `check_redirect_name_moves_to_a_listed_address` in `tests/system/test_dual_stack_votes.py`.
