# The merge ignored the numbers of rotated captures

**Found by:** the model tester of the clients.

**Symptom:** A missing file of `tcpdump -C` gave no warning, and packets with equal timestamps in `feed.pcap9` and
`feed.pcap10` were swapped.

**Cause:** Captures had no file numbers, and were sorted by path.

**Fix:** The merge parses the names of tcpdump, dumpcap and editcap, and checks each series for gaps. It sorts a
series by its first packets and then by number, because a ring of files reuses numbers.

**Cost:** None.

**Test:** `test_rotated_captures_keep_their_order_and_report_gaps` in `test_merge_captures.py`.
