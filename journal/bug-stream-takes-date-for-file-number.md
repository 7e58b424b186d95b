# The stream takes a date in a file's name for its number (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** the source `orders.stamps` for `orders.20270110.stamps`, unlike in `merge`.
- **Cause.** The merger parsed the name without the header's file number.
- **Fix.** It calls `get_source_path`, as `merge` does. A file that a slice of 0.6.0 already has keeps its old name there: [stream-source-identity](stream-source-identity.md).
- **Test.** `test_number_in_the_name_of_a_file_without_rotation_stays_in_its_source`.
