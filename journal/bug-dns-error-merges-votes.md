# A short DNS error, or a swap of two addresses, merged votes for an hour

The model tester of the identity fixes found both. A resolver error of 20 s ended the answers for an hour, and two names that swapped their
addresses lost answers or a vote.

## Causes

- A name's return to its own address counted as a renumbering, so the address that it had during the error stayed related to it.
- A periodic lookup added the answering address to the new result. In a swap, one name then had both machines' addresses.
- The results of one round took effect one by one, so a swap passed through a duplicate and dropped a learned path.

## Fix

`AddressHistory` records which addresses were first seen as separate machines. Those had separate votes already, so a move between them restores
what the host had before. Only a name that leaves the same address twice without a stable hour relates them, as a name with rotating answers does. Addresses that
were never separate are related by every move, which is stricter than the rule that this replaces.

A periodic lookup follows a name to another entry's address. All names resolve in one round, whose results wait up to 250 ms for each other.
While too few votes remain for an answer, the rounds are 5 s apart.

## Limits

The host is unsynchronized during the error, because its names then lead to one machine. Two cases still cost the hour, since their lookups equal
those of one machine with several addresses: a second error within an hour, and a daemon that knows only the wrong addresses when it starts. Listing
the servers by address ends the wait. A name that alternates between two listed machines has its own vote until its second round trip.

Tests: `ServerIdentitiesTest.VotesReturnAtOnceAfterAnyErrorWithKnownAddressesInAnyOrder`, `SwapAndItsReversalKeepVotesAndPaths`,
`AddressesThatNeverHadSeparateVotesAreRelatedByEveryMove`, and in `test_server_names.py`, `test_answers_return_after_a_resolver_gave_every_name_one_server`
and `test_names_that_swap_addresses_keep_their_votes`.
