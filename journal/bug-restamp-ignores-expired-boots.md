# `restamp` converted the counter values of an expired boot in the current one (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** wrong times with exit code 0, for an input without a boot ID.
- **Cause.** `--boot-id` was required only for several boots among the complete files.
- **Fix.** The boots in `.evidence` files count too.
- **Cost.** A host that has ever rebooted needs `--boot-id` or the column `boot_id`.
- **Test.** `test_boot_that_is_only_evidence_requires_the_boot_id`.
