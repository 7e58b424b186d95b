# A reload or restart during a resolver outage stopped all polling

The model tester of the network emptied the hosts file, and then renamed the servers, set `dscp`, or restarted the daemon. It sent no
request afterwards, although the host still knew every address.

Each of these creates a new `ServerLink`, which accepted only an address from its own lookup. The link now parses the numeric address that
the host selects, so the host's record is the only list of addresses. A saved address may be stale. It is then silent or outvoted like any
server, and the lookup is retried.

Tests: `ServerLinkTest.AddressFromTheHostIsPolledWhileTheResolverFails` and `test_known_addresses_are_polled_during_a_resolver_outage`.
