# `merge` took a damaged block header for a truncation (fixed)

- **Found by** a model tester of [the exit code](merge-exit-code.md), by reading.
- **Showed as** exit code 0 with `--accept-truncation`, without the events of the last blocks of an unfinished file.
- **Cause.** The file counted as read up to its truncation once no later header was intact.
- **Fix.** A whole header that fails its check is damage, unless it ends in a sector of zeros, as after a power loss.
- **Test.** `test_accepted_truncation_hides_no_damaged_block_header`.
