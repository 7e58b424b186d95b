# Slices that keep failing delay all copies and revisions

- **Found by** a model tester of 0.6.0.
- **Shows as** new slices with one copy, revisions that never come, and waiting readers. One host's stamp file was moved before its merge, or its files are unreadable while its index is served.
- **Cause.** The scheduler queues all of that host's waiting slices again, although none has succeeded. Copies and revisions share that queue, whose oldest slice goes first.
- **Fix.** Each reason for a job has its own queue. After three retries, one slice stands for all that have failed. See [the invariant](stream-progress.md).
- **Test.** `StreamProgressTest.UnreadableFileDelaysNeitherCopiesNorAnotherHostsRevisions`.
