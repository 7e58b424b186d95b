# Ties in concatenated or converted captures were called certain

**Found by:** the model tester of the clients.

**Symptom:** After `mergecap -a`, or `editcap` of a joined pcap file, up to 285 of 4,000 receptions preceded their
transmission with `uncertain` 0.

**Cause:** The reader compared only neighbors in the file, before sorting, and trusted any pcapng file that did not name
`mergecap`.

**Fix:** `OverlapMarker` marks equal times in the sorted stream, for every capture. No file proves that it was never
joined.

**Cost:** Packets with equal timestamps in a pcapng file from `dumpcap` are uncertain too.
`test_order_of_a_file_holds_only_within_one_interface` had such a pair; its packets are now 1 us apart, and still
overlap.

**Test:** `test_ties_are_uncertain_after_concatenation_or_conversion` in `test_merge_captures.py`.
