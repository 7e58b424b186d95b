# An unfinished file became a second source beside its archive

**Status:** Fixed by stamp format 3, whose header names the writer. It is a limit of older files without an identifier.

**Found by:** the model tester of the clients.

**Symptom:** A killed or failed writer's last file, merged with the archived ones, gave false "lacks N rotated files"
warnings.

**Cause:** Only the end record names the writer, so the file's source was its own directory.

**Rejected:** Joining it to the only source with the same host, the same file name and an adjacent number
[gave wrong results](bug-merge-joins-another-writer.md), and was undone.

**Fix:** A rotating writer stores its identifier in the padding of the host name. Earlier merges end the name at its first
zero, so the format stays at version 2.

**Cost:** A reader that strips trailing zeros from the name, instead of ending it at the first one, sees the identifier.

**Open in 0.5.0:** Files of earlier releases, and of hosts with names over 53 bytes, have no identifier in the header and still give the
false warnings. No event is lost.

**Test:** `test_unfinished_file_belongs_to_its_archived_series` in `test_merge_open_files.py`. Its case without the identifier
is the expected failure.
