# `include` rejects a declaration by address that sorts before its named server (open)

- **Found by** the model tester of the restart fixes.
- **Shows as** "127.0.0.1:123 is listed twice". A file name that sorts later avoids it.
- **Cause.** An entry with a `name` is compared with earlier ones only by name.
- **Tried.** Also matching an earlier unnamed entry by its addresses. It was undone, because the model tester of that fix lost a path silently:
  a named backup path was merged into the primary one before a later file gave it its `source_address`.
- **Test.** The expected failure `ServerConfigTest.DeclarationByAddressMayPrecedeItsNamedEntry`, and `NamedEntryStaysSeparateFromAnEarlierOneWithItsAddress`.
