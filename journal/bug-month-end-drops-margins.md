# An undecided month end dropped the shift margins

- **Found by** a model tester of [the fix for liars in turns](own-exchange-margins.md), on the real daemon.
- **Showed as** proved answers that missed by up to 151 us for 2 s, when liars took turns across an outage in the last 6 s of a month.
- **Cause.** The host reported the possible leap second to the estimator as a jump of the counter, which drops every margin.
- **Fix.** A call of its own drops the window and keeps each server's tracker. The server's next exchange may step by a whole second without a shift.
- **Later runs** of the tester's script, on a machine with a load of over 60, were wrong in 2 of 30 cases, once in a control. The load itself [had hidden the steps](bug-waiting-replies-hide-steps.md). Reading also found two ways to lose the margins, which are fixed:
  a contradiction between the month end and the next bound, and one delayed reply of each honest server that ended its support of the previous bound. `tests/bound/contradiction_test.cpp` has a test for each.
- **Test.** `OutageAtAMonthEndKeepsTheShiftMargins` in `tests/host/liar_silence_test.cpp`, and `MarginsOutlastAnUndecidedMonthEndAndALeapSecondGetsNone` in `tests/bound/missing_margin_test.cpp`.
