# The merge trusted the order of packets from different interfaces

**Found by:** the model tester of the clients.

**Symptom:** In a file from `mergecap`, about 300 of 2,000 receptions preceded their own transmission with `uncertain`
0.

**Cause:** The order of a file was taken as true, whatever the interface.

**Fix:** Each interface counts as its own clock when overlaps are marked, also at the ends of a slice. `mergecap`
gives similar interfaces one index, so in its files equal timestamps are uncertain too.

**Cost:** More packets are uncertain: as many as when the interfaces are in separate files. A merge takes at most
524,288 files.

**Test:** `test_order_of_a_file_holds_only_within_one_interface` and
`test_ties_are_uncertain_after_mergecap_has_joined_interfaces` in `test_merge_captures.py`.
