# A damaged gzip input gave events that were never written

**Status:** Fixed by [the checked merge](checked-merge.md): a member counts whole or not at all.

**Found by:** the model tester of the clients.

**Symptom:** A compressed stamp file of 50,000 events that ended in zeros gave 114,110 rows, of which 112,959 were invented and
certain. CSV files and captures were affected too, also in `restamp`. No other command reads gzip.

**Cause:** Zeros and most other damage are valid deflate symbols, and the decoder released bytes before their checksum.

**Fix:** A first pass decodes the whole input. The second stops at the first 512 zeros or the trailing zeros of a defective member, at
its truncation, or else at its start.

**Cost:** CSV files and captures are decompressed twice, as stamp files were. A piped gzip input is stored whole in `TMPDIR` before the
output starts. A flipped bit costs its whole member, which is usually the whole file.

**Open in 0.5.0:** A member whose checksum is never reached can have a changed byte before its truncation or its zeros. A changed byte in the
last deflate block can also look like a truncation. Only dropping all events of every truncated member would exclude that.

**Undone:** Decoding only members with a valid checksum fixed this bug and `bug-gzip-run-taken-for-hole.md`. But a file that was only
truncated, which is the ordinary fault, then gave no events, although the merge promises the earlier ones.

**Test:** `test_damaged_gzip.py`, in which `test_changed_byte_of_a_truncated_member_gives_no_event` is the expected failure.
