# An unmounted source gives a false gap (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** exit code 1 of `follow` while a source's directory was empty for 4 s.
- **Cause.** A missing file counted as gone against a cached listing.
- **Fix.** That verdict needs a new listing, and a second failure after it: [stream-lattice](stream-lattice.md).
- **Test.** `test_source_whose_disk_is_unmounted_after_its_listing_has_no_gap`.
