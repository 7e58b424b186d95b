# A backup counts the stores of another set as members (fixed)

- **Found by** the model tester of that design.
- **Shows as** exit code 0 from one store of three, beside two of another set.
- **Cause.** The members of all sets were counted together.
- **Fix.** A backup uses the rule of a read: [store-membership](store-membership.md).
- **Test.** `test_backup_counts_each_set_by_itself`.
