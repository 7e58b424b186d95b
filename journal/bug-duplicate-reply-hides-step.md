# A liar's duplicate reply hid its step

- **Found by** a model tester of 0.6.0, on the real daemon with default settings.
- **Showed as** proved answers that missed by up to 73 us for 14 s, without an alarm. Each of four liars in turns answered one request twice, just before it stepped by 300 us.
- **Cause.** A duplicate retracts the server's last exchanges, and that also dropped its tracked interval. The next exchange had nothing to shift from.
- **Fix.** [The tracked interval stays](own-exchange-margins.md). A late transmit timestamp in it can only cause a margin, which widens the bound.
- **Test.** `JumpAfterARetractionKeepsTrueTime` in `tests/bound/missing_margin_test.cpp`, and the traces with reloads of `LiarTurnTest`.
