# Waits that varied hid a full buffer

- **Found by** the [independent check](independent-check.md#release-060) of 0.6.0, in a model.
- **Showed as** a median of 425 replies before a host shed load, if the waits in a full buffer varied by 50%.
- **Cause.** To tell a full buffer from jitter and random loss, the host needed four waits within a sixteenth of each other.
- **Fix.** Six losses among 16 replies that all report a queue show it too. Jitter with 1% of loss never gives that.
- **Cost.** A server at which every request waits, behind a network that loses over a third of them, is taken for overloaded.
- **Test.** `FullBufferWithVaryingWaitsShedsRegularPollsWithin32Replies` in `tests/host/server_wait_test.cpp`.
