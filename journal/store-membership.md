# The result store: who is a member

**Invariant.** A verdict of "complete" or "intact" needs every member of the set, and no command writes before the evidence against a store or the set is refused or stored.

A set is identified by the record of its stores' names, which every member keeps. Two stores are related if one has recorded the other's name, or both
have the same record. A store that is related to no member cannot make up the count. Only `deliver` to the whole new set lets it join.

| Rejected | Because |
| --- | --- |
| A random identifier of the set | An emptied member has lost it, so names are needed anyway. It would also need a format version, and agreement among shards that create the stores at once. |
| Letting any filled store join | A backup has the contents of a replacement, only older. |
| A "not yet filled" flag from each store's creation | Growing one store to three, or a crash while the flags are cleared, gives the state of a lost majority. |

If a majority of a recorded set is empty, every command first writes that to the remaining stores, and then to the empty ones. A delivery without errors clears it.

**Cost.** A run on several stores opens them once more before it starts, which takes a second if one is silent.

**Not covered.** Both lose more than promise 5 tolerates, or need a replaced store to be named again.

- A bench that is running while a majority is emptied creates their tables again before any check.
- A store that was replaced still counts as a member if it is named instead of its replacement.
