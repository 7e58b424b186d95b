# A listing that a power loss undid hid late events

**Found by:** a model tester of 0.6.0.

**Symptom:** A late change's number was used twice, and 10 of 20 events were never merged.

**Cause:** A listing was visible before its name was durable.

**Fix:** It is durable as `listing.next` first, and a restart continues that file.
See [the host's completeness](host-completeness.md).

**Test:** `ListingIsDurableBeforeItIsVisible`, `RestartContinuesAListingWhoseLastRenameWasUndone`.
