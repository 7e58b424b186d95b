# The lookup of an NTS redirect had no timeout

This was a lead from reading. With a stalled resolver, key establishment never ended, reported no cause and was not
retried. `getaddrinfo` has no timeout, so the lookup now runs on its own thread, and key establishment stops waiting at
its deadline of 5 s.

Test: `test_stalled_lookup_of_a_redirect_times_out`.
