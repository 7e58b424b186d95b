# A bench that disconnects during a commit fails every list, report and backup

- **Found by** the model tester of the store's fixes, as a regression of [confirmed reads](bug-store-read-before-repair.md).
- **Showed as** "the nodes have not compared the tables" on a healthy cluster, after a proxy dropped the rest of a batch.
- **Cause.** Each comparison waited for every writer, and the lost client's backend keeps its lock until the TCP keepalive expires. That also stopped repairs.
- **Fix.** The wait exists for commits that are logged but not yet visible. It now skips a writer that waits for its client or for a lock,
  except during a `COPY`. A repair terminates a writer that has waited 10 s for its client. [A later fix](bug-store-lost-writer-blocks-rewrite.md) covers slow writers and `COPY`.
- **Rejected.** A wait for writers with a transaction ID still includes a client that is lost after its `INSERT`.
  A termination in every comparison would abort each commit over a slow link.
- **Test.** `test_writer_with_an_unresponsive_client_blocks_no_read_or_repair` in `tests/system/test_postgres_readers.py`.
