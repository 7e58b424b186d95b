# A bound that a pool member had proved with two votes was kept

**Fixed.**

- **Found by** the model tester of the identity fixes, on the real daemon.
- **Showed as** intervals that missed true time by up to 316 us for 40 s. An IPv4 pool had polled a liar that was also listed by IPv6, and then gained its IPv6 records.
- **Cause.** `find_withdrawal` [ends the bound](bug-duplicate-entry-keeps-bound.md) when two votes merge. A pool keeps its own vote: it becomes a `duplicate`, changes its
  address family, or moves to a free member. It also moves when another entry's reverse name or redirect turns out to have its member.
- **Fix.** When a pool loses its path, the bound ends if that member may be the machine of another earlier vote, by an alias or in the other address family.
- **Cost.** The host proves its bound again in a burst of polls, and has no answers until a current detour ends.
- **Test.** `LatePoolMemberTest.BoundFromBothVotesIsWithdrawn`.
