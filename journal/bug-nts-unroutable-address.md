# An NTS entry stayed on an address without a route

The model tester of the network stopped dual-stack NTS servers for 44 s on an IPv4 host, and recovery took 25 s. A link
without a session returned before it opened a socket, which is how a plain link finds that an address has no route. It
now opens one to check, and moves on at once.

Test: `ServerLinkTest.NtsAddressWithoutARouteIsSkippedAtOnce`.
