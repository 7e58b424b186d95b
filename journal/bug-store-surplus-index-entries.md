# A stale index page leaves acknowledged runs unreadable

- **Found by** the model tester of the store's fixes.
- **Showed as** a failing `results show` for 4 of 12 runs, after the primary's disk had lost a write of `VACUUM` to the primary key. Both standbys copied the page.
- **Cause.** Old index entries pointed to ctids that other rows had reused. The comparison searched only for missing entries.
- **Fix.** It also compares the row counts of an index-only scan and of an index scan with that of a table scan in one snapshot, and rebuilds the index if they differ.
- **Cost.** Four more scans in each comparison, which read no TOAST values.
- **Test.** `test_surplus_index_entries_are_removed` in `tests/system/test_postgres_stale_pages.py`.
