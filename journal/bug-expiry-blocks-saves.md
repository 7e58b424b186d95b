# A large expiry of the history ended the answers (fixed)

- **Found by** a model tester of the durable ceiling.
- **Showed as** `save_stalled` and no answers for 28 s, after `max_size_mib` was lowered by 208 MB on a disk that read 4 MB/s.
- **Cause.** One append thinned all excess files, on the thread that also saves the ceiling.
- **Fix.** Each append thins about 16 MiB, and the next one continues. A model tester found that unreadable files used up that limit at every append, and so stopped the expiry. They no longer count.
- **Test.** `HistoryFilesTest.EachAppendExpiresALimitedSize` and `LargeUnreadableFilesDoNotStopTheExpiry`.
