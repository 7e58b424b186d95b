# Concatenated npy slices load as only the first slice

**Status:** Fixed by [the checked merge](checked-merge.md), which refuses to append after an npy header. It cannot see a later `cat`.

**Found by:** the model tester of the merge fixes.

**Symptom:** With `--no-header` for all slices but the first, as the manual advised, `numpy.load` returned 10,000 of 300,000
events without an error. The file has all records.

**Cause:** The header has the first slice's count, and that process does not know the total.

**Open in 0.5.0:** The merge cannot change a header that `cat` joins later. The manual and the error for an appended header now give
methods that work: `numpy.concatenate`, or no header at all and `numpy.fromfile`.

**Test:** `test_npy_header_counts_appended_slices` in `test_merge_open_files.py` is the expected failure, and
`test_npy_slices_join_in_the_documented_ways` checks the manual.
