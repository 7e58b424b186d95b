# `include` rejected a declaration by address that sorted before its named server

- **Found by** the model tester of the restart fixes.
- **Showed as** "127.0.0.1:123 is listed twice". A file name that sorted later avoided it.
- **Cause.** An entry with a `name` was compared with earlier ones only by name.
- **Tried first.** Also matching an earlier unnamed entry by its addresses. It was undone, because the model tester of that fix lost a path silently:
  a named backup path was merged into the primary one before a later file gave it its `source_address`.
- **Fix.** Included entries without a name are matched again after the last file, when every path is final. That changes only configurations that were refused.
- **Cost.** None.
- **Tests.** In `ServerConfigTest`: `DeclarationByAddressMayPrecedeItsNamedEntry`, `DeclarationByAddressIgnoresANamedEntryWithALaterSourceAddress` and
  `NamedEntryStaysSeparateFromAnEarlierOneWithItsAddress`.
