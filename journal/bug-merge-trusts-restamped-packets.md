# `merge` trusted the row order of a restamped capture

**Found by:** the model tester of the clients.

**Symptom:** Of 200 packets in pairs with one timestamp on two interfaces, none was certain in a merge of the capture, and all
were in a merge of its CSV from `restamp`.

**Cause:** A CSV file's order is taken as true, and these rows do not name their interface.

**Fix:** `merge` recognizes the header, and orders such rows only by their intervals. A new column would change the
documented output and leave existing files wrong.

**Cost:** Overlapping packets of one interface are uncertain too. A merge of the capture itself still orders them.

**Test:** `test_restamped_packets_are_ordered_only_by_their_intervals` in `test_merge_captures.py`.
