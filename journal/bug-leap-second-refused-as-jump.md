# A leap second is refused as a forward jump

- **Found by** a model tester of 0.6.0.
- **Shows as** the alarm `forward_jump` just after an announced leap second, if `max_forward_jump` is under 1 s. The host has no time until `accept-jump`, or for 17 to 33 minutes.
- **Cause.** `Timekeeper::get_start_time` adds a leap offset that includes the new second only 10 minutes later. The jump guard's anchor is then 1 s behind the estimate.
- **Fix.** `LeapTracker::to_continuous` converts each UTC time that a guard uses, also the system clock's, and counts a leap second from its midnight on.
- **Test.** `LeapSecondTest.InsertedSecondIsNoForwardJump`, and `test_announced_leap_second_is_no_forward_jump` in `tests/system/test_forward_jump.py`.
