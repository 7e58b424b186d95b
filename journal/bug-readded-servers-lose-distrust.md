# Restoring an earlier configuration trusted its refuted declarations again

- **Found by** a model tester of the core.
- **Showed as** answers that missed true time by up to 255 us without an end, after a switch to other servers and back.
- **Cause.** The host kept distrust only for configured entries.
- **Fix.** It keeps, and saves, that of the last 16 removed paths. An entry that returns to such a path with the same delays gets its state.
  The first fix matched only the last address, and a second model tester returned a name at another one. The configured address now matches too. It also found that an entry which reused only the name erased the record.
- **Test.** `SavedDistrustTest.OutlastsTheRemovalOfItsServers`, `OutlastsTheReuseOfItsNames` and `OutlastsTheRemovalOfANameThatReturnsAtAnotherAddress`.
