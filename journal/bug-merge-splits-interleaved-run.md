# The merge did not warn of an omitted capture with an early first packet

**Found by:** the model tester who checked the fixes of the tools, by reading.

**Symptom:** dumpcap's second file began with a packet 200 ms older than the first file's. The merge did not warn when that file was omitted.

**Cause:** The first packets alone ordered the files, so the second formed its own run. But dumpcap writes several interfaces in turns.

**Fix:** If the first packets are less than 1 s apart, a file precedes a run only if the date in its name does too.

**Cost:** If dumpcap restarts in the second of its last rotation, that file can count towards the new run, and the warnings can be wrong.

**Test:** `test_later_file_with_an_earlier_first_packet_stays_in_its_run` in `test_merge_capture_runs.py`.
