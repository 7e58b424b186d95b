# Ties in a pcap file from mergecap were called certain

**Found by:** the model tester of the writer and merge fixes.

**Symptom:** 8 of 2,000 receptions preceded their transmissions with `uncertain` 0.

**Cause:** The merge recognized `mergecap` by the application name, which only pcapng has.

**Fix:** Adjacent packets with equal timestamps are uncertain in every pcap file.

**Cost:** More packets are uncertain in a busy microsecond capture of one interface. Nanosecond timestamps or pcapng
avoid that.

**Test:** `test_ties_are_uncertain_after_mergecap_has_joined_interfaces` in `test_merge_captures.py`.
