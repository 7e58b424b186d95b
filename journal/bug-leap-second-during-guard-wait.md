# A leap second was ignored while the host withheld its time

- **Found by** the model tester of the core. A model developer found the second case by reading.
- **Showed as** proved answers that were 1 s wrong for up to 15 s, or as a false contradiction, with six honest servers. The ceiling wait of a fast reboot,
  or the wait for an implausible time, had spanned the midnight.
- **Cause.** `update_page` returned at a guard before it updated the leap state, so the bound crossed the month end with neither an adoption nor an expiry.
- **Second case.** Without a quorum there is no estimate, and so no month end. The limits of two honest servers crossed the leap second, and one server that
  ignored it completed a quorum. With a `max_nominal_error` of 50 ppm, the answers were 1 s wrong.
- **Fix.** The leap state is updated before the guards, and so is the alarm `quorum_lost`, which stayed active. The first dated bound selects the month end
  that follows its oldest exchange. Only the bound's earliest time completes a leap second, because no guard now filters the estimate first.
- **Cost.** A host whose acquisition spans a month end acquires once more.
- **Tests.** `LeapSecondDuringWaitTest`, `LimitsWithoutAQuorumDoNotCrossALeapSecond` and `LeapTrackerTest` in `tests/host/leap_unsynchronized_test.cpp`;
  `QuorumWhoseTimeIsRefusedClearsTheQuorumLostAlarm` in `tests/host/page_update_test.cpp`.
