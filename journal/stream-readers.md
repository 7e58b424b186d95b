# What a reader may take

**Problem.** A reader of 0.6.0 judged each revision by itself, and had a special case for each way in which that went wrong. It
[fell back](bug-reader-falls-back-to-older-revision.md), [ignored revisions](bug-reader-ignores-lower-state.md) and
[trusted a minority](bug-reader-trusts-minority-of-mergers.md), each with exit code 0.

**Invariant.** It keeps the join of every manifest that it has read of a slice. It takes only a revision with the events of that join, and reports the join's states.

- Requiring the events, and not the whole join, lets it take a copy that only lacks a later state. The data is then the same.
- A *quorum* is all mergers, or all but fewer than `--copies`, not counting those that refill an empty disk. It has a copy of whatever `list-merged` has released.
  A first gap, the default start, and a revision of a slice whose manifest has left the 64 MiB of memory need one.
- If a quorum no longer has events that the reader has seen, it takes what is left, and their sources have a gap. It does so only if the revision has something new,
  and the quorum has not merely read an earlier listing of the same index. A quorum without any revision of the slice shows no loss.
- A later revision that is only `sealed` is awaited, unless the reader takes sealed slices. A later gap is returned, and gives exit code 1 at `--to` unless gaps are accepted.

**Cost.** A reader waits while revisions diverge. Without `--from` it fails after 10 s without a quorum, and takes up to 2 s longer beside a stopped merger.

**Rejected.** A quorum for complete slices too. It would stop readers exactly when the last merger carries the stream alone. So a reader that reaches
only a stale copy outputs it, and reports the later revision once a merger with it returns, if it is still running.
