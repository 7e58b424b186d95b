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

Each of these has the bytes of a complete copy:

| The copy | The complete one |
| --- | --- |
| Lacks all files of a restarted writer, and `.NAME.next`. The summary's `closed_ns` says where the series ends. | Was made before the restart |
| Lacks the last file of a capture that rotates by time | Is of a capture that was stopped there |
| Lacks a file before the slice, and every event of the next file was as late as its writer's delay permits | Has a writer without a delay. A file does not record the delay, which is inferred from the largest lag of its watermarks. The last watermark alone hid it after an idle end. |
| Lacks every file of a writer that overlapped another, whose next file precedes the slice | Lacks a file of a writer that had closed by then |
| Has the files of two cloned volumes, without a common number | Has those of one directory, with a restart |

The reverse holds for an unfinished file of 0.4.0 outside its archive. It has no writer identifier, so it may be [another writer's](bug-merge-joins-another-writer.md), and the archive's end stays an error.
