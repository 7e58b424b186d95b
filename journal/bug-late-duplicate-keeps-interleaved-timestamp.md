# Interleaved mode kept an honest server's late transmit timestamp

- **Found by** a model tester of 0.6.0, with chronyd behind a `tc` mirror.
- **Showed as** proved answers that missed by up to 516 us, with default settings, if the timestamped original of a reply arrived late or never.
- **Cause.** chronyd reports the original's departure. The client reacted only to a duplicate that preceded the next reply.
- **Fix.** [The invariant](transmit-timestamp-invariant.md): `interleaved` is a declaration, and off by default. Under it, a late duplicate rolls back that server's
  exchanges since its request, and selects basic mode for 1,024 requests. Suspending the mode after *every* duplicate ended it on a network that merely duplicates packets.
- **Tests.** `test_default_settings_synchronize_to_six_servers` and `InterleavedModeTest.LateDuplicateInvalidatesTheCompletedExchangeAndSuspendsTheMode`.
- **Result.** The tester's three cases have no miss with default settings. Under a false `interleaved = true`, the two with a late original have none either, and a lost original still misses by 500 us.
