# The merge converted the pcap output of restamp again

**Found by:** the model tester of the clients.

**Symptom:** Intervals missed true time by the system clock's error, 20 ms in the test, and the wrong order was called
certain.

**Cause:** Only the pcapng output was marked as converted.

**Fix:** The pcap header has `CRLW` in a reserved field, which other readers ignore. `merge` and `restamp` refuse such
a file. An output of an earlier release, or one that another program rewrote, has no mark and cannot be told from a
capture.

**Cost:** Four bytes of the header differ.

**Test:** `test_pcap_output_is_not_converted_again` in `test_restamp_captures.py`.
