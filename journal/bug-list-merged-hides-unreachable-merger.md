# `list-merged` hides a merger's failure, and counts copies without data (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** "1 of 2 mergers have merged it" with exit code 0 while a merger is unreachable; a released file although a copy's data is missing or truncated.
- **Cause.** It dropped the errors of statuses and manifests, and never looked at the data.
- **Fix.** It reads each copy's last byte, names each error, and exits with 1: [stream-deletion](stream-deletion.md).
- **Test.** `test_unreadable_copy_does_not_count_and_is_reported`.
