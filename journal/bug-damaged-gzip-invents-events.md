# A damaged gzip input gave events that were never written

**Found by:** the model tester of the clients.

**Symptom:** A compressed stamp file of 50,000 events that ended in zeros gave 114,110 rows, of which 112,959 were invented and
certain. CSV files and captures were affected too, also in `restamp`. No other command reads gzip.

**Cause:** Zeros and most other damage are valid deflate symbols, and the decoder released bytes before their checksum.

**Fix:** Only bytes with a valid checksum are decoded to events. A first pass decodes the whole input, and the second ends after the
last of the leading valid members, even if the file has grown. The error gives the first omitted byte.

**Cost:** CSV files and captures are decompressed twice, as stamp files were. A piped gzip input is stored whole in `TMPDIR` before the
output starts. A flipped bit or a truncation omits its whole member, which is usually the whole file. `gzip -dc` salvages it.

**Rejected:** The first fix kept a member's events up to its truncation or its first 512 zeros. A changed byte before that point still
gave changed events, one in the last deflate block looked like a truncation, and [valid data has such zeros](bug-gzip-run-taken-for-hole.md).
Marking unverified events as uncertain would still output them, and `uncertain` describes only the order.

**Test:** `test_damaged_gzip.py`.
