# A read is confirmed while the only node with some batches is down

**Closed** by [the majority store](majority-store.md). A read that lacks a store now says so and fails: `test_store_that_lost_batches_hides_none_while_their_other_copy_is_down` in `tests/system/test_results_majority.py`.

- **Found by** the model developer of [the confirmation of reads](bug-store-read-before-repair.md).
- **Shows as** an absent or incomplete run after all of these: the third node missed the batches, the primary failed, and the new primary
  lost them from its table, its archive and its log. They return with the former primary.
- **Cause.** Both running nodes confirm the read, and neither has a trace of the batches.
- **Tried.** Requiring the reply of the primary's node covers the case in which its archive is intact. Only a reply of all three nodes covers
  the rest. That was not built, because no list or backup would work while any node is down.
- **Test.** The expected failure of `test_standby_that_copied_the_loss_does_not_confirm_a_read` in `tests/system/test_postgres_readers.py`.
