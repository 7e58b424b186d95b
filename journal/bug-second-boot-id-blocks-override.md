# A second boot ID makes a container's system times unknown

**Open.** No fix was tried, and it has no expected failure.

- **Found by** the model tester of the fixes of `restamp`, in one run.
- **Shows as** `unknown` for every system time of a container, despite `--boot-id`, if one row has another, an empty or a truncated `boot_id`.
- **Cause.** Commit f213a54a, which stays because it removes wrong intervals.
