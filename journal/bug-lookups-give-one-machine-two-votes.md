# Ordinary DNS arrangements gave one machine two votes

## Symptoms

The model testers of the network and of the request record found these on the real daemon, with one lying machine:

| Arrangement | Result |
| --- | --- |
| Two names of a machine with three addresses | Proved answers 165 us outside the bound |
| A repeated hosts line for a machine with two addresses | 5 ms wrong |
| Two pool members listed by IPv4 address, beside their dual-stack name | 5 ms wrong |
| A renumbered machine with two names, of which only the polled one was resolved again | 5 ms wrong |

Reading the code for the same mistake gave two more: NTS entries that key establishment redirects to one server, and a reverse
lookup with more than two addresses, which was ignored.

## Cause

Where a lookup was ambiguous, the host guessed that the machines were different. It took three addresses for a pool, chose a
pool's family from the pool names alone, and forgot a name's earlier addresses.

## Fix

Two entries have separate votes only if no lookup relates their machines.

- A name is one machine unless its entry has `pool = true`. Three names of a pool of five and three names of one machine with five
  addresses give the same lookups, and a liar can vary its replies by address, so only the operator can tell them apart.
- A dual-stack pool uses the family of its listed members, and is not polled if that is impossible.
- A name's former addresses, an authenticated NTS redirect and an ambiguous reverse lookup make entries share a vote. Both stay polled.
  The estimator now accepts fewer votes than the liar count needs, and treats the missing ones as silent. That replaced the rule that gave
  duplicates silent votes.
- `sources` names the other entry and the address.

## What failed, and limits

- Keeping former addresses forever would let each DNS change merge two votes for good. They expire when both names have resolved unchanged
  for an hour; the host then knows what a new host knows.
- Relating every move joined all six entries when their names were rotated among the same machines (`ServerChangeTest`). A move to an address
  that another name had first is therefore no evidence; those two addresses had separate votes before. A move back to the name's own address was, which
  [turned a short error into an outage](bug-dns-error-merges-votes.md).
- Two entries that only share a *former* address stay separate. Otherwise a resolver that gives every name one address for a minute would
  cause an outage of an hour.

## Cost

Names that share a pool need `pool = true`. The first
reply after an NTS redirect is dropped.

## Tests

`VoteSeparationTest` (random names, lookups and failovers), `ServerIdentitiesTest`, `ServerVotesTest.RenumberedLiarIsPolledTwiceAndHasOneVote`,
`tests/system/test_server_names.py`, and `test_entries_redirected_to_one_server_have_one_vote`.

The finder's reproduction of the third row has no `pool = true`, so its control gets no time. A second model developer confirmed that this is necessary: one machine with those three
addresses gives the same lookups, and would have all three votes. With the key added, and answers required in both cases, three runs polled three members and had no miss.
Release 0.4.0 missed in all 490,320 intervals. `DualStackPoolUsesTheFamilyOfItsListedMembers` requires the same three members.
