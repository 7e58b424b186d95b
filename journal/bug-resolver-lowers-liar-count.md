# A resolver's answer lowered the liar count, and a duplicate was never resolved again

The first half was a documented limit. The model tester of the network showed the second: a name pointed to another configured server for
12 s of maintenance, and got no request in the next 600 s. The default liar count stayed at 0 in place of 1.

The default count followed from the votes that remained after the lookups, and only unanswered requests started a lookup. A duplicate sends none.

The count now follows from the configuration alone, as it did with `nts` or `key`, and every name is resolved again each minute. A periodic
lookup does not move an entry off an address that answers, because a name with rotating answers would lose its path each time. The exception is
an address that another entry has: keeping it would leave that entry a duplicate forever.

The cost is one lookup for each name and minute. A file whose duplicates leave no more votes than the liar count is unsynchronized until
it is edited: seven names of three machines tolerated one liar, and now need `tolerated_liars = 1`.

Tests: `ServerVotesTest.DuplicatesDoNotLowerTheLiarCount`, `VoteSeparationTest`, `ServerLinkTest.UnpolledNameIsResolvedPeriodicallyUntilItIsStable`
and `test_periodic_lookup_ends_a_duplicate_and_moves_no_answering_server`.
