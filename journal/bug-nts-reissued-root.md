# A reissued root certificate silenced every NTS server

The model tester of the network added a root with the same key that was valid from the next day. The handshake verifies
for 1970, so OpenSSL selected the issue that expires last, and every reply was "not valid before".

After the handshake, the client now verifies the chain again for the time just before its validity, and extends the
validity backward while that succeeds. Verifying for the last synchronized time was rejected, because a new host has
none. Issues with a gap between their periods are not joined. The cost is one more verification for each handshake.

Test: `test_root_that_is_reissued_for_a_later_period_silences_no_server`.
