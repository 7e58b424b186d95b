# Three faults of an output to a descriptor

**Found by:** the model tester of the merge fixes.

**Symptom:** `-o /dev/fd/7 7<>FILE` left stale rows after the output, `-o /dev/stdout - <FILE >>FILE` read its own output,
and `-o /dev/stdout` failed for a socket.

**Cause:** `OutputFile` never truncated a duplicated descriptor, and opened a socket by its path. `check_output` took `-` for a
file name.

**Fix:** Without `O_APPEND`, a descriptor with data after its offset [is refused](bug-merge-truncates-later-slice.md). A socket's descriptor is duplicated. Standard input
and standard output are part of the check that the output is no input.

**Cost:** None.

**Test:** `test_refuses_a_descriptor_with_data_after_its_offset` and the two tests after it in `test_merge_open_files.py`.
