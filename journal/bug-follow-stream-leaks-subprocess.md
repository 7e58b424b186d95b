# The subprocess of `follow_stream` outlives its application (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a `curlewctl follow` that keeps polling after a signal has ended the Python process, for as long as the stream waits.
- **Cause.** Only a `finally` block ends the subprocess, which notices its closed output only at its next write.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_subprocess_of_follow_stream_exits_with_its_application` in `tests/system/test_open_stream_bugs.py`.
