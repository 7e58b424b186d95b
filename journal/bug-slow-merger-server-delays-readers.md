# One merger's slow HTTP server delays every reader (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** readers and copies that fall further and further behind, by 29 s after 45 s if each request takes 1.2 s.
- **Cause.** A reader examined one slice at a time, and waited up to 2 s for every merger, even once it had a complete revision.
- **Fix.** It reads up to 16 slices at once, and [does not wait for a slow merger](stream-peers.md).
- **Test.** `test_reader_prefetches_manifests_and_data`, `test_reader_does_not_wait_for_each_manifest_of_a_slow_merger` and `test_download_changes_to_the_copy_of_a_faster_merger`.
