# A member of an NTS pool voted through its old entry and its new one

The model tester of the core had six NTS entries with `pool = true` redirected to members, of which two lied. New keys assigned the liars to other entries.
Proved answers then excluded true time by up to 253 us for 33 s.

## Cause

A path was identified by the key server's address, so an entry kept its previous member's limits after a new redirect. Three more cases lost track of the member:

- A restart, or a reload that replaced the links, cleared a pool's redirects while its paths kept voting.
- A renamed entry took the path of its key server's address, without that path's redirect.
- The host ignored a new redirect if the key server's name had not resolved since the start.

## Fix

A pool entry, or a renamed one, has a path only while its redirect is the path's. A pool entry with a path keeps its redirect until the first reply gives
the current one, so another entry with that member shares its vote. A member that an entry leaves counts as a removed server. A redirect reaches the host even without a lookup.

## Cost

If new keys replace more members within three minutes than servers may lie, the bound is acquired again, which in a detour ends the answers. So does renaming nearly all
redirected entries at once. The first reply of an NTS pool is now dropped even if it has no redirect. A calibration without redirects, such as that of release 0.4.0,
loses the paths of redirected pools at their first replies.

Tests: `PoolLiarTest`, and `check_redirect_counts_while_the_key_server_does_not_resolve` in `test_dual_stack_votes.py`.
