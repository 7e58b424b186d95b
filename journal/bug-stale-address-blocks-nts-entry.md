# An entry keeps an address that an NTS entry has taken over

- **Found by** a model tester of 0.6.0.
- **Shows as** a duplicate and a lost vote until a reload, after a renumbering gives one entry's machine to an entry of the form `HOST:4460`.
- **Cause.** The check for another user of an address compares the looked-up addresses with their ports, and ignores the targets of NTS redirects.
- **Fix.** The check compares what the assignment of votes compares: the targets of redirects too, and ports 319 and 123 as one.
- **Test.** `PeriodicLookupTest` in `tests/daemon/server_links_test.cpp`.
