# The independent check of the live stream

The stream's own tests inject one fault at a time, and delete files once. `scripts/check-stream.sh` was written from the manual, by someone who had not
written the stream. It overlaps two faults, cuts single links, appends late events next to slice boundaries, and runs `list-merged` all the time.
Reading the code gave the directed cases of `tests/system/test_stream_changes.py`.

| Bug | Found by | Cause | Fix |
| --- | --- | --- | --- |
| An event was certain although it overlapped a late one in the previous slice | Reading, and seed 111 | `list-merged` counted events, so a file went before the adjacent slice had read its block | Each copy must have reached the end offset that the host's index lists for the slice |
| A permanent gap without any lost event | Reading, and seed 114 | `list-merged` printed a file whose end the publisher had not yet indexed | It reads the publisher's checkpoint |
| One merger under two locations counted as two copies | Reading | No comparison | Equal run identifiers are refused |
| A merger with an outdated list of hosts called slices complete | Reading | Lists were never compared | A slice expects every host that any peer lists |
| A lost host blocked readers forever, even after its removal | Reading | Its state stayed "missing" | Complete outside its lifetime, and a gap once it is unlisted |
| `--accept-gaps` waited for a file that was moved too early | Reading | A 404 counted as a temporary failure | A gap, which is still retried |
| A reader silently ignored all later revisions of a slice | Seed 125 | The host's disk and the slice's only copy were lost, so no revision included the one that it had | It reports each on standard error |
| After a restart, an old sealed slice could wait for as long as later ones were revised | Reading | Only a check finds it. Checks waited for all revisions, and began at the newest slice whenever they were queued again. | One check runs beside the revisions, and every second one continues a sweep |

Options that were rejected:

- Refusing to start a merger whose list differs from its peers'. That misses a merger that is never restarted, and cannot tell which list is right.
- Yielding a revision that lacks earlier events. A program that replaces slices would then drop the last record of those events.
- Requiring a current listing version in each manifest before a deletion. Versions are not rewritten for an unchanged slice, so files would stay forever.
- Verifying the slices' data in `list-merged`. Every host would download the whole fleet's stream.
- Making `uncertain` agree when a file loses its clock identifier. It would revise every slice of the file, whose other sources may be deleted, to
  replace correct flags by weaker ones. The manual states the difference, and a test asserts it.

The check's own errors: it removed a merger's directory before copying it, and left the writers' hidden marks on a host's "empty" disk (seeds 149, 160, 162, 166 and 167).

A slice of 20 million events from one host, with `--max-memory-mib 32`, took 58 MB with equal times and 60 MB with bounds of 3 s. In 2,000 files it took
292 MB, because each busy file has buffers outside the limit. In random order it took 21 s with the default memory and over 90 s with 32 MiB, of which
88% was in `SpilledRuns`, whose cost for each batch grew with the number of runs.
