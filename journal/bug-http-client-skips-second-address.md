# The HTTP client never tries a second address if the first drops packets

- **Found by** a model tester of 0.6.0.
- **Showed as** "no merger is reachable", although the second address of the merger's name answers. Requests to hosts and those of `fleet` use the same client.
- **Cause.** libcurl gives the first address half of its connection timeout, which is left at 300 s. The client cancels each request long before that.
- **Fix.** The client chooses the address itself, and tries the next one after 250 ms without a TCP connection. An address that has failed goes last. See [the invariant](stream-retrieval.md#waits).
- **Test.** `test_reader_tries_the_second_address_if_the_first_drops_packets` in `tests/system/test_stream_connections.py`.
