# Each busy file of each running merge took memory outside the limit

- **Found by** a model tester of 0.6.0.
- **Showed as** 5.6 GiB with `--max-memory-mib 1024`, for 40,000 sources on eight threads.
- **Cause.** In a backlog, as many merges ran as there were threads, and nothing counted their memory for each file.
- **Fix.** `MergeQueue` [admits merges by that memory](merge-segments.md#memory). One merge whose files alone exceed it still runs.
- **Test.** `MergeQueueTest.RunsMergesOfManyFilesOneAtATime`.
