# A zeroed `pg_proc` page on the running primary stops commits

- **Found by** the model tester of the store's fixes.
- **Showed as** "cache lookup failed for function" for every commit, without a failover.
- **Cause.** The functions that [log each row](bug-store-running-primary-damage.md) are on several pages, and the repair could create only all of them.
- **Fix.** A standby that has functions that the primary lacks reports the damage, and the primary steps down when both do. A repair in place
  could spread the loss of the page's built-in functions. The nodes replace the functions and their triggers in place only if a standby has lost them too,
  or if the primary names a new standby first.
- **Cost.** One failover. With only one standby, commits wait for the third node.
- **Tests.** `test_primary_that_loses_a_page_of_functions_steps_down` and `test_functions_that_every_node_has_lost_are_replaced`
  in `tests/system/test_postgres_stale_pages.py`.
