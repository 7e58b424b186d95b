# One host's expiry changes another host's grades

**Status:** Open. It fails right answers, and passes no wrong one.

**Found by:** a model tester of 0.6.0.

**Symptom:** A host had an unreported freeze. Once the records of its only witness had expired, its earlier answers changed from `proved` to `contradicted`.

**Cause:** An expiry keeps no quiet blocks, and only those show that the servers did not step.

**Fix:** None was tried. Passing the witness's archive restores the grades. A fix needs a new record that summarizes a stable period and its accepted servers.

**Test:** `test_freeze_stays_excused_after_the_witness_records_expire` is an expected failure.
