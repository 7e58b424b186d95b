# The result store: who is a member

**Invariant.** A verdict of "complete" or "intact" needs every member of the set, and no command writes before the evidence against a store or the set is refused or stored.

- A set is identified by the record of its stores' names. A member has that record, or a name in it: the first lets a set move, and the second lets a store return empty.
- Only `deliver` from a store to the whole new set lets it replace a member. That starts a generation, and only the latest one counts.
- Members record each other's random identifiers. A store has lost its data if its name has had an identifier that it does not know. It learns its predecessor's
  only from a repair that has read every member.
- Beside a store that has lost its data, every empty member counts as lost.
- If a majority has lost its data or is replaced at once, every command first writes that to the stores. Only the operator clears it.

| Rejected | Because |
| --- | --- |
| One random identifier for the set | An emptied member has lost it, so names are needed anyway. Shards that create the stores at once would have to agree on it. |
| Letting any filled store join | A backup has the contents of a replacement, only older. |
| Emptiness as the evidence of a loss (built first) | A writer erases it, and a store that was added while down is empty too. It remains for sets that only 0.6.0 has written. |
| Ending the doubt at any delivery (built first) | An unrelated outbox ended it. |

**Cost.** A run on several stores opens them once more before it starts, which takes a second if one is silent. The records are further rows of an existing table,
so the format's version stays.

**Not covered.** A majority that returns with old disks keeps its identifiers. If the survivor lacks the lost batches too, the stores equal those of an earlier time.
