# A merger that waits for a watermark ignores SIGTERM

- **Found by** a model tester of 0.6.0.
- **Showed as** a merger that keeps running, and keeps its directory's lock, for up to `--seal-timeout` after a host's publisher has stopped.
- **Cause.** The loop in `SliceBuilder::list_sources` does not check for a stop request.
- **Fix.** A shutdown cancels the set of sources, which ends every call and that loop. The job then stores nothing, so no slice is sealed by a shutdown. See [the invariant](stream-retrieval.md#waits).
- **Test.** `test_merger_that_waits_for_a_watermark_exits_on_sigterm` in `tests/system/test_stream_connections.py`.
