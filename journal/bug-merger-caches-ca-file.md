# A merger does not read its `--ca-file` again (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** failed handshakes with a host whose certificate is from an authority that was added to the file. Slices lack that host until the merger restarts. Readers do the same.
- **Cause.** libcurl keeps the parsed file for 24 hours, because `CURLOPT_CA_CACHE_TIMEOUT` has its default.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_merger_trusts_an_authority_that_is_added_to_its_ca_file` in `tests/system/test_open_stream_bugs.py`.
