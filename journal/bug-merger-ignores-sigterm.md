# A merger that waits for a watermark ignores SIGTERM (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a merger that keeps running, and keeps its directory's lock, for up to `--seal-timeout` after a host's publisher has stopped.
- **Cause.** The loop in `SliceBuilder::list_sources` does not check for a stop request.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_merger_that_waits_for_a_watermark_exits_on_sigterm` in `tests/system/test_open_stream_bugs.py`.
