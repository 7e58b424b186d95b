# A leap second is refused as a forward jump (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** the alarm `forward_jump` just after an announced leap second, if `max_forward_jump` is under 1 s. The host has no time until `accept-jump`, or for 17 to 33 minutes.
- **Cause.** `Timekeeper::get_start_time` adds a leap offset that includes the new second only 10 minutes later. The jump guard's anchor is then 1 s behind the estimate.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_announced_leap_second_is_no_forward_jump` in `tests/system/test_open_jump_bugs.py`.
