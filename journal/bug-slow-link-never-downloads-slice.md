# A slice of over 4 MiB never crosses a link of under 1 MB/s (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a reader that starts the same download again every 4 s. Peers copy slices in the same way.
- **Cause.** `MergerSet` gave each range of 4 MiB a fixed 4 s, even while bytes arrived.
- **Fix.** A request fails [only after inactivity](stream-peers.md), and the next one continues after the last byte.
- **Test.** `test_download_outlasts_its_timeout_while_bytes_arrive` and `test_download_resumes_after_each_closed_connection`.
