# `include` rejected declarations in a file that sorted before their servers

- **Found by** the model tester of the operator's tools.
- **Showed as** "server.address: required key is missing" for the survey's `delays.toml` beside a `servers.toml` without names.
- **Cause.** An entry without a `name` was compared with earlier ones only by its address.
- **Fix.** An earlier entry without an address is compared by name. There is no cost.
- **Test.** `ServerConfigTest.DeclarationMayPrecedeTheEntryWithItsDefaultName`.
