# A dead or returning merger's list keeps a removed host (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** sealed slices while that merger was dead, and permanent gaps after it had returned.
- **Cause.** Any peer's list added its sources to every slice, and nobody remembered the host's `to`.
- **Fix.** An unchanged line makes no edit: [stream-membership](stream-membership.md).
- **Test.** `test_list_of_a_dead_or_outdated_merger_does_not_keep_a_removed_host` and `OutdatedListOverridesNothing`.
