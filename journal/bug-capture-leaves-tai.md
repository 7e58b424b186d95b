# A capture that changed from TAI to system time got wrong intervals (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** intervals that were 37 s late for the TAI packets, and exit code 0 from `merge` and `restamp`. The change had to follow an idle time of over 1.1 s.
- **Cause.** `MixedClockDetector` counted a reversal of under 35.9 s only if a jump ahead preceded it.
- **Fix.** Every reversal of 1.1 to 38.1 s on one interface that no sampled step explains counts. The first version also counted one between interfaces, until a model tester paused a real `dumpcap` for 2 s. A capture that ends 30 to 38 s after its modification time is refused too; `touch` overrides that.
- **Cost.** A capture of one interface that was joined out of order by that much needs `reordercap`. That of `test_restamp.py` went back by 4.5 s, which are the bytes of this bug, so it now goes back by 0.5 s.
- **Limit.** TAI packets, an idle time of 40 s and system times have the bytes of system times with an idle time of 3 s. A capture wholly on TAI has those of one made 37 s later.
- **Test.** `test_no_interval_for_a_mix_of_system_times_and_tai`, `test_short_reversal_counts_only_on_one_interface` and `test_capture_that_is_37_s_ahead_of_its_modification_time_is_refused_until_it_is_touched`.
