# An interleaved reply's leap flag counted one poll late

- **Found by** the model tester of the core, on the real daemon, with polls of 8 and 16 s.
- **Showed as** answers that were 1 s wrong for up to 20 s after a leap second that six servers announced 14 s ahead.
  One false flag also ended the answers at an ordinary month end, because the denials were too old to be final.
- **Cause.** A server's vote had the flag and the counter value of the completed exchange, which in interleaved mode is the previous one. A `deferred` reply had no vote.
- **Fix.** Each valid reply votes with its own flag, at the counter value of its request. The completed exchange's flag still decides whether its timestamps are ambiguous.
- **Test.** `InterleavedLeapFlagTest` in `tests/host/leap_announcement_test.cpp`; five of its eight cases fail without the fix.
