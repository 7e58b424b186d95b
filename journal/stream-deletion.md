# Deletion in the stream needs proof

**Problem.** Four bugs of 0.6.0 deleted an event's only copy, or let the operator do so, because an error or an old observation counted as proof:
[a read error](bug-read-error-deletes-only-copy.md), [a second fsync](bug-manifest-published-after-failed-fsync.md),
[a reused name](bug-list-merged-prints-replaced-file.md) and [an unread copy](bug-list-merged-hides-unreachable-merger.md).

**Invariant.** Only durable data is visible, and a deletion needs proof of age, of inclusion or of copies.

| Mechanism | Cost |
| --- | --- |
| Every manifest is written to a new file, synced, and only then renamed to `.next`. Recovery takes the same path. | One rename for each revision, and no further sync |
| Replaced data is unlinked only if the new revision has all of its bytes. Otherwise its manifest goes to `K.damaged`, and each later revision checks that directory. | Two failing system calls for each revision; a damaged copy's space |
| `list-merged` reads the last byte of each copy | Twice the requests |
| `--delete` renames the file to a private name, compares its header and size, and then unlinks it or renames it back | A kill between the two steps leaves a `.deleting.*` file |

## Rejected

- **Rewriting `.next` in place.** It may be the only durable name of a revision that was visible before a power loss, so a second power loss would lose that revision.
- **Comparing the inode just before `unlink`.** Linux cannot unlink by descriptor, so the window only gets shorter. The rename closes it.
- **Verifying each copy's checksum in `list-merged`.** A slice has the events of all hosts, so each of 4,000 hosts would download the whole stream twice.
  It would also not close the case: bits that flip in every copy just after the check give the command the same inputs as intact copies.
  A copy's checksum is verified when it is made and whenever it is read, and `--copies` sets how many must fail together.
