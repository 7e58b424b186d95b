# `restamp --output` gave a replaced capture the old file's times

**Found by:** the model tester of the clients.

**Symptom:** After a rename over the input, the output's packets were 3 s wrong, with exit code 0.

**Cause:** The second pass opened the path again, and matched the packets by index only.

**Fix:** It compares each packet's timestamp and interface with the first pass, and writes no output on a difference.

**Test:** `test_output_rejects_a_capture_that_changes_between_the_passes`.
