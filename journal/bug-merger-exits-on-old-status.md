# A merger exits at `--to` on a stopped peer's old status (fixed)

- **Found by** a model tester.
- **Shows as** a `stream --to` that exits with 0 at once, without the late events of its peer's slices. If the peer runs afterwards, those revisions keep a single copy.
- **Cause.** The peer's status said that nothing was pending, but it was written before the late file arrived and before this run.
- **Fix.** Only a status that has appeared or changed during this run shows that a peer has finished. Any other peer is taken over, like a dead one.
- **Cost.** A merger that starts after its peer's exit waits for `--takeover-timeout`, and checks that peer's slices.
- **Test.** `MergerTakesOverAPeerThatExitedBeforeItsStart`.
