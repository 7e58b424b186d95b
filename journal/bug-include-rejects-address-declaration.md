# `include` rejected a declaration by address that sorted before its named server

- **Found by** the model tester of the restart fixes.
- **Showed as** "127.0.0.1:123 is listed twice".
- **Cause.** An entry with a `name` was compared with earlier ones only by name.
- **Fix.** It also matches an earlier entry without a `name` that has its addresses.
- **Cost.** None.
- **Test.** `ServerConfigTest.DeclarationByAddressMayPrecedeItsNamedEntry`.
