# A standby that streams again still reports its primary as damaged

- **Found by** the model tester of the store's repairs, as a lead. It was reproduced with a mock of PostgreSQL only.
- **Cause.** Only the next copy cleared `damaged_term`. A node that resumed streaming without one kept the tag, so one damaged copy
  on the other standby, at any later time in the term, would make the primary step down.
- **Fix.** Streaming or a new leader clears the tag.
- **Test.** `test_streaming_standby_withdraws_its_report_of_a_damaged_copy` in `tests/system/test_postgres_standbys.py`.
