# After a crash, NTS accepted a certificate that had expired before the last synchronized time

This was a lead from reading. The time was saved with the sessions, once an hour and at shutdown, so a crash left it up
to an hour behind.

Saving more often would only shorten that. A running daemon now saves the time that it will reach by its next save,
every 5 minutes, and the exact one at shutdown. After a crash a certificate can therefore be refused about 5 minutes
early, until the host has a time again.

Test: `test_certificate_that_expired_before_a_crash_stays_rejected`.
