# A merger without hosts made new readers wait for deleted slices

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** One of three mergers reached no host while the others deleted an expired group. `follow` without `--from` printed that merger's share, and then waited for ever.

**Cause:** Without watermarks its first slice stayed, and its heartbeats made the reader take that as the stream's start.

**Fix:** For a reader, as for the peers, a merger that reaches under half as many hosts as another counts as stopped.

**Test:** `MergerWithoutSourcesDoesNotKeepAnExpiredStart`.
