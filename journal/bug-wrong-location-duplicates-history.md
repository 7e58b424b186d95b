# A wrong location duplicates another host's history (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** each of its events twice in the old complete slices, after 5 s with that location.
- **Cause.** Another index made each slice take all of its files as new.
- **Fix.** Another source's index is refused, and a file keeps its name: [stream-source-identity](stream-source-identity.md).
- **Test.** `test_location_of_another_source_duplicates_no_event` and `test_copy_of_a_file_on_another_host_duplicates_no_event`.
