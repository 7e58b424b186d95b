# A change of counter hid a backward jump during the downtime

- **Found by** the model tester of the restart fixes.
- **Showed as** a segment that started 3.9 s before the last holdover answer, with the servers 4 s behind.
- **Cause.** The start ended the old page at the lowered counter value, and ignored the file `counter`, which had another key.
- **Fix.** The old counter is compared with that file before its page is ended.
- **Cost.** After such a jump, the answers resume later by 2% of the downtime.
- **Test.** `test_backward_jump_within_a_downtime_keeps_the_order` with a change of counter.
