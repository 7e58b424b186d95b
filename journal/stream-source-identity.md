# An index and a file have one source name

**Problem.** Files were identified within a source. A [wrong location](bug-wrong-location-duplicates-history.md) or [two spellings of one](bug-aliased-source-duplicates-events.md)
put a host's events into the stream twice, and no revision can remove an event.

**Invariant.** A listing whose index was observed under another name fails, before it can count as a replacement of its source's own index. A file that a slice has keeps its source name.

- The second rule covers what the first cannot see: a copy of a file on another host, and a new index that a wrong line reads first.
- If two mergers have each accepted one of the names, both lines fail while both lead there. Choosing one, as by the lower name, would be wrong half of the time, and for good.
- Further blocks of a file go under its first name. Refusing them would keep the slice sealed for ever.

**Cost.** A cloned host needs a new index. If both lines are wrong from the first start, the first to answer names the events until the correction.

**Not closed.** Two mergers that cannot reach each other, accept different names and both merge one slice unite it with both names. A wrong location that leads to a host outside the list
gives the inputs of a host with a new index and restored files.
