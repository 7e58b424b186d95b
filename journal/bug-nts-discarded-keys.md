# Discarded NTS keys returned with the earlier trusted certificates

The model tester of the network changed the trusted file from A to B and back, and the last start made no handshake.
Sessions are stored under the file's digest, and those of other digests stayed for an hour.

A start or reload now erases them and saves the file. A client that is still in a handshake is kept aside until it ends,
because its destructor would block the event loop.

Test: `test_keys_do_not_return_with_earlier_trusted_certificates`.
