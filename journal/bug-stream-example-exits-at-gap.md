# The manual's first example of the stream ends at a gap (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** exit code 1 of `follow` in every run without a pause.
- **Cause.** The default first slice began before the new index.
- **Fix.** A new stream starts after the indexes of its sources: [stream-membership](stream-membership.md).
- **Test.** `test_new_stream_starts_after_the_index_of_its_source`.
