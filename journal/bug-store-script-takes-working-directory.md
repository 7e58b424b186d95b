# The store script gives root's working directory to `nobody` (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** a changed owner, a deleted `./data.new` and a new store in the caller's directory, if `storeN` cannot be created.
- **Cause.** `set -e` ignores the left side of `mkdir && cd`, and the later commands used relative paths. Root also opened a log in a directory that `nobody` owns.
- **Fix.** Root uses only absolute paths, each after a successful step. Everything inside a store runs as its user.
- **Test.** `test_store_without_its_disk_stays_down_and_changes_no_other_file`.
