# A common reverse name merged distinct IPv6 servers

The model tester of the identity fixes listed IPv6 servers by address. Their PTR records gave the name of their pool, so they had one vote and the
host had no quorum. No setting could separate them. Release 0.4.0 did not have this fault.

Every address of an ambiguous reverse name became a possible alias, and two entries with a common possible alias shared a vote.

The reverse lookup exists to find a machine's IPv4 address, and an IPv4 entry gets none. It now keeps only IPv4 addresses. They relate the entry
to one that has such an address, and not to one that lists it as a candidate too. As for IPv4, two listed IPv6 addresses of one machine need a `group`.

Members of one dual-stack pool that are listed in both families still share a vote, because any IPv6 entry may be any IPv4 one.

Tests: `check_common_reverse_name_relates_no_ipv6_servers` and `ServerIdentitiesTest.OtherFamilyAliasRelatesOnlyAnEntryThatHasIt`.
