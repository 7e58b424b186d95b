# An outage of over 5 s discarded the paths of all pool names

The model tester of the core cut off six pool names for 10 s during a 3 ms detour. With `route_floors = true`, the answers ended until the detour did.

## Cause

Each silent entry moved to its next member and lost its path at once, so no quorum kept the bound. After the outage it stayed with whichever member it had reached.

## Fix

An entry keeps its path until another member's first exchange replaces it, unless another entry comes to use that machine. A failover skips the members that other entries have paths to.
The first reply of a new member may only mark the end of an outage, so the entry drops it and polls its previous member once more. It does not retry a member that rejected its requests.

Carrying the limits over to the new members was not tried: nothing relates their delays in the detour to those before it.

## Cost

The failover from a dead member takes four more polls.

Tests: `PoolChangeTest.PathsOutlastMovesDuringAnOutage`, `PoolLiarTest.LimitsOfASilentMemberEndWithTheFirstReplyOfTheNext`, and
`test_pool_returns_to_its_member_after_an_outage_and_leaves_a_dead_one` in `test_server_names.py`.
