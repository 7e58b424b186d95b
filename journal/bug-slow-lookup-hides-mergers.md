# A slow name lookup makes every merger unreachable (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** "no merger is reachable" while the first name server is silent, so that each lookup takes 5 s.
- **Cause.** A request's 2 s include its lookup. A request that times out discards the lookup, and names are not cached.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_reader_connects_after_a_slow_name_lookup` in `tests/system/test_open_stream_bugs.py`.
