# `include` skipped a directory that the daemon could not search

- **Found by** the model tester of the operator's tools.
- **Showed as** answers that were 5 ms wrong. `conf.d/*/curlew.toml` had the `group` of three servers, in a directory that only root could search.
- **Cause.** For a literal name after a wildcard, `glob` takes every error for a missing file.
- **Fix.** The pattern is expanded one component at a time, and each directory on the way must be searchable.
- **Cost.** An unrelated directory that the pattern enters must be searchable too, or the daemon does not start.
- **Test.** `ServerConfigTest.RefusesADirectoryThatCannotBeSearched`.
