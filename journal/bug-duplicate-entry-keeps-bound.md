# A bound that one machine had proved with two votes was kept

**Fixed.**

- **Found by** the third model tester of the core, by reading.
- **Showed as** 169 of 169 intervals of the real daemon that still missed true time, by up to 335 us, after a lookup had shown two lying entries to be one machine, beside one other liar.
- **Cause.** `find_withdrawal` ends the bound when two votes become one, but skipped an entry that had become a `duplicate`. It counted one lost vote, which is tolerated.
- **Fix.** Duplicates count too. So does an entry that is [excluded for its aliases](bug-nts-redirect-to-dual-stack.md) after it has voted, because it may be any machine that it names.
- **Cost.** The host proves its bound again in a burst of polls, and has no answers until a current detour ends. A key server can cause that by naming other entries;
  naming one already did.
- **Test.** `LateDuplicateTest.BoundFromBothVotesIsWithdrawn`.
