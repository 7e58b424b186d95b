# A slow name lookup makes every merger unreachable

- **Found by** a model tester of 0.6.0.
- **Showed as** "no merger is reachable" while the first name server is silent, so that each lookup takes 5 s.
- **Cause.** A request's 2 s include its lookup. A request that times out discards the lookup, and names are not cached.
- **Fix.** A lookup outlasts its request, so the retry finds the addresses. A later slow or failed lookup falls back to them. See [the invariant](stream-retrieval.md#waits).
- **Test.** `test_reader_connects_after_a_slow_name_lookup` in `tests/system/test_stream_connections.py`.
