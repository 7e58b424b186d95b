# A reload just before an Announce kept the exchanges of unlocked servers

- **Found by** a model tester of 0.6.0.
- **Showed as** answers that missed by up to 25 us for 3 to 8 s.
- **Cause.** Exchanges voted at once, and only memory recorded which ones an unlocked Announce had to retract.
- **Fix.** An unconfirmed exchange never leaves the PTP client. See [evidence of lock](ptp-lock-evidence.md).
- **Test.** `UnicastClientTest.confirm_exchange()` asserts in each test that only an Announce gives a measurement.
