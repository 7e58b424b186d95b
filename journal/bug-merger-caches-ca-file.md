# A merger does not read its `--ca-file` again

- **Found by** a model tester of 0.6.0.
- **Showed as** failed handshakes with a host whose certificate is from an authority that was added to the file. Slices lack that host until the merger restarts. Readers do the same.
- **Cause.** libcurl keeps the parsed file for 24 hours, because `CURLOPT_CA_CACHE_TIMEOUT` has its default.
- **Fix.** The process parses the authorities, the certificate and the key itself. Each handshake checks whether one of the files has changed. See [the invariant](stream-retrieval.md#waits).
- **Test.** `test_merger_trusts_an_authority_that_is_added_to_its_ca_file` in `tests/system/test_stream_connections.py`.
