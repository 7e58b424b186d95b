# One change in pools with common members withdrew the whole bound

The model tester of the core gave six pool names the same members. In a 3 ms detour, a reload removed one entry, or one
name dropped its polled member before the others did. The answers ended until the detour did.

## Cause

`find_successor` took any entry that listed the old path's address for its successor, also a pool name that polled another member. That entry
then succeeded two votes, which counts as a merge.

## Fix

The successor is an entry whose machine has the address, or else the same pool name while it still lists it. Otherwise the vote counts as withdrawn, so
more such changes than servers may lie still end the answers. The machine ranks above the name, so a real merge is found when a pool
name moves away from the merged member. The fix has no known cost.

Tests: `PoolChangeTest`.
