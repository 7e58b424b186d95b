# The subprocess of `follow_stream` outlives its application (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a `curlewctl follow` that keeps polling after a signal has ended the Python process, for as long as the stream waits.
- **Cause.** Only a `finally` block ended the subprocess, which noticed its closed output only at its next write.
- **Fix.** While it [waits](stream-peers.md), `follow` polls its standard output twice a second, and ends as a write would. That also serves a shell's pipeline.
- **Test.** `test_subprocess_of_follow_stream_exits_with_its_application`.
