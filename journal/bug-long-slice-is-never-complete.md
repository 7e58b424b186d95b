# A slice of over 8 minutes never gets a busy host's events

- **Found by** a model tester of 0.6.0.
- **Showed as** slices that stay sealed without the host, and "the interval exceeds 16 pages" in the log.
- **Cause.** `SourceClient` reads at most 16 index pages of 30 s for one interval, but `--slice-length` accepts an hour.
- **Fix.** The limit is gone, because the slice's length already bounds the pages. See [the invariant](stream-retrieval.md#waits).
- **Test.** `test_slice_of_ten_minutes_has_the_events_of_a_busy_host` in `tests/system/test_stream_connections.py`.
