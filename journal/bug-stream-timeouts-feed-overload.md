# Timeouts of slow sources feed a merger's overload

**Status:** open; no test. No event is lost, and no slice is wrongly complete.

- **Found on** a cluster, where eight mergers caught up on a backlog from 4,000 sources that shared eight machines.
- **Cause.** A source that answers too slowly has its connection closed, and the slice is sealed without it. The new handshake and the revision, which rewrites the whole slice, then slow the others.
- **Partial fix.** A timeout is renewed while eight or more sources of a call are unfinished and some answer. Two runs then took 37 and 41 s instead of 91 s, but a third had 249 to 556
  timeouts for each merger and was stopped after 90 s. The remaining timeouts were not traced. [The stream's entry](live-stream.md#the-questions-for-a-cluster) has the runs.
- **Workaround.** With `--source-timeout 20s`, the same job took 25 s. A host that dies then delays one slice by that long.
- **Fixes to try.** Scale the timeout with the slice's age, since a slice that is already a minute late gains nothing from a timeout of 1 s. Delay the revisions for a source until it has caught up, so that each slice is rewritten once.
