# A silent second path cost answers at long poll intervals

**Fixed.** No answer was wrong, and no release had it.

- **Found by** the model tester of the bound's fixes, as a lead.
- **Showed as** up to 7% of reads without an answer at 16 s polls with 30% loss, when each `group` also had an entry that never replied.
- **Cause.** A generation [lives for 36 poll intervals](bug-long-polls-lose-answers.md). A vote had the shortest interval of its entries, and one without a reply counts as 1 s.
- **Fix.** An entry does not count once it has missed four polls and another entry of its vote has replied since.
- **Cost.** Such hosts have the lifetime of hosts with one path, and so a lie of more than f servers lasts as long.
- **Test.** `StaggeredBoundTest.SilentSecondPathsDoNotShortenTheLifetime`.
