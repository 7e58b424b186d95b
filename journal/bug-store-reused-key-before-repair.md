# Another run under the same id takes the key of a lost row

**Closed** by [the majority store](majority-store.md). The key now has a random identifier of the shard's start: `test_run_that_reuses_the_id_of_a_hidden_run_replaces_no_batch` in `tests/system/test_results_majority.py`.

- **Found by** the model developer who tried to [recreate a lost table](bug-store-spread-catalog-page.md).
- **Shows as** an acknowledged batch that never returns to the table, in 3 of 3 trials with a zeroed table. The archives keep both batches.
  It takes a primary that has lost the row, and a commit of other contents under the same run id, shard and sequence before the repair.
  `curlew-bench` generates each id from the second and 24 random bits, so the trials set it with `synthetic_bench`.
  By reading, a `live` shard that is restarted during the warm-up also reuses its keys.
- **Cause.** Only the primary's table refuses different contents under a stored key, and a repair accepts any archived payload of a key.
- **Tried, and not kept.** The sender called `curlew_confirm_read` before each shard's batch 0, at which two runs first differ. A pass of the expected failure was not confirmed.
  A healthy cluster acknowledged a new run of 21 batches in 1.2 s. With only the primary's archive locked, it acknowledged none in 15 s:
  whatever stops one node's comparison would stop every new run, and leave its batches on one disk. Several tests require commits while archives are locked.
  Restoring the older batch instead would remove the newer one, which is acknowledged too.
- **Left to try.** The same confirmation only in `results deliver` and for run ids that the process did not generate.
- **Test.** The expected failure `test_other_contents_under_the_key_of_a_lost_row_do_not_replace_it` in `tests/system/test_postgres_stale_pages.py`.
