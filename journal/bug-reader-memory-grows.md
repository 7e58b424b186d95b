# A reader's memory grows by 30 KB for each slice (fixed)

- **Found by** a model tester of 0.6.0.
- **Shows as** 440 to 570 MiB after two hours of a stream of 30 hosts.
- **Cause.** Two small, long-lived allocations for each slice fragmented the heap between the slices' large buffers.
- **Fix.** The manifests are in one ring buffer, and the summaries in one vector.
- **Test.** `KeepsExactlyTheManifestsThatAreNotOverwritten`.
