# The merge output a half-written record as a certain event

**Found by:** the model tester of the clients.

**Symptom:** After a power loss on ext4 with `data=writeback`, the output had an event with `event_id` 0, and
sometimes a bound of 0, that was never appended.

**Cause:** Only a record of 24 zeros was rejected, but two of three sector boundaries are inside a record.

**Fix:** A record that is zero from a sector boundary on, and is followed by zeros, ends the file. At the very end of
a file, an `event_id` of 0 alone is kept: a killed writer leaves the same bytes, and its flushed events must survive.
A pcap record header that ends in zeros is treated likewise; zeros inside a payload cannot be recognized.

**Cost:** None.

**Test:** `StampWriterTest.MergeOmitsARecordThatAPowerLossTore`, and `test_packet_that_a_power_loss_tore_is_omitted`
in `test_merge_captures.py`.
