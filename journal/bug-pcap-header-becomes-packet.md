# The second header of joined pcap files became a packet

**Found by:** the model developer of the merge.

**Symptom:** After `cat a.pcap b.pcap`, `merge` and `restamp` output an empty packet dated 2055, and then reported a defect
that did not name the cause.

**Cause:** A file header is also a valid record header: the magic number gives the seconds, and a reserved field the size 0.

**Fix:** An empty record that starts with a magic number is a defect, and its message names the cause.

**Cost:** None known.

**Test:** `test_second_pcap_header_is_not_a_packet` in `test_concatenated_captures.py`.
