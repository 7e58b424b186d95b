# The HTTP client never tries a second address if the first drops packets (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** "no merger is reachable", although the second address of the merger's name answers. Requests to hosts and those of `fleet` use the same client.
- **Cause.** libcurl gives the first address half of its connection timeout, which is left at 300 s. The client cancels each request long before that.
- **Fix.** None has been tried.
- **Test.** The expected failure `test_reader_tries_the_second_address_if_the_first_drops_packets` in `tests/system/test_open_stream_bugs.py`.
