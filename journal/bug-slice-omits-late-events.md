# A slice omitted late events of a rotated file

- **Found by** the model tester of the clients.
- **Showed as** 14,547 of 16,077 events in two adjacent slices, with exit code 0. One thread wrote two queues, and a rotation fell on an unsynchronized event.
- **Cause.** The end of a slice's records was computed from the first synchronized event after a search, which was assumed to be later than the slice.
  Leading unsynchronized records have the previous file's last time, so that event can be a late one.
- **Fix.** The search continues to an event that is later than the slice.
- **Regression.** The first fix scanned and cached the late records, which took 522 MiB for a 10 ms slice, as the model tester of the library's fixes found.
  The search now bisects them (`IndexSeeksPastLateEventsAfterAnUnsynchronizedStart`).
- **Test.** `SliceHasTheLateEventsOfAFileThatStartsUnsynchronized`. The random `HoldsForSlicesOfRotatedFiles` passes without the fix too.
