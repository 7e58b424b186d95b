# Exit code 0 of the merge

## The problem

The merge knew of missing files, refused events and truncations, and exited with 0 after a warning. It did not report stamps that their own history contradicts, for which `restamp` gives `unknown`.

## The invariant

*Exit code 0 means that nothing in the slice is known to be missing or wrong.* Each kind of problem goes through `report_problem`, and has an option that makes it a warning.

| Option | Result |
| --- | --- |
| One override for all problems | A job that accepts open files would also accept missing ones. |
| Any missing file is an error | No slice of a series could be merged once its first files are archived. The neighbours' times now limit a missing file. |
| Any open file is an error | No slice of a running host could be merged. A slice before the watermark only warns, unless the final name or the record proves lost bytes. |
| Errors for captures | Only their names suggest a series, and two runs share them. They warn. |

A tester of the first version found that a neighbour's times are no limit if two writers interleave their numbers, or if a delayed writer's file starts with a late event. It also found false errors for an empty
neighbour, an idle open file, and an archive from before an upgrade or a new host name. `test_merge_problems.py` has each case.

## Cost

A script that merges a part of a series, or only its finished files, needs `--from` and `--to`, or `--accept-missing-files`. The checks read block headers only where a file is missing or open.

## What remains

A file does not record its writer's delay, so it is inferred from the lag of the last watermark. An idle end hides that lag, and inputs of only one of two overlapping writers hide the overlap.

A copy that lacks all files of a restarted writer, and `.NAME.next`, has the bytes of a copy made before the restart. The summary's `closed_ns` says where the series ends.
