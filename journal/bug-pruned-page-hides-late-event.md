# Pruning hid the loss of a late event

**Found by:** the authors of 0.6.0, whose manual stated it as a limit.

**Symptom:** A late event's file was deleted by hand while the mergers were down. Its slice stayed `complete` without it.

**Cause:** The publisher replaced the page by a gap once its files were gone. A gap without a loss does not take a slice's completeness, because merged files are deleted all the time.

**Fix:** A page stays for 30 days after its last late entry. The merger then finds a range that it lacks and a file that is gone, which is a gap. A merger that has the bytes asks for nothing.

| Option | Result |
| --- | --- |
| A loss for each pruned late entry | The listing has 256. Their union has no offsets, so it would be a false gap in merged slices. |
| A gap wherever a late change overlaps a pruned page | Old late changes are united, and a rename is one too. |
| Keeping such pages for ever | The index of a host with frequent late events would grow without a limit. |

**Cost:** Up to 86,400 pages on a host that has late events in every 30 s.

**Tests:** `EntryOfALateEventOutlastsItsFileBy30Days` and `test_late_event_that_is_deleted_before_a_merger_lists_it_is_a_gap`.
