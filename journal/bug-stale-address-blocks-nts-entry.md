# An entry keeps an address that an NTS entry has taken over (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a duplicate and a lost vote until a reload, after a renumbering gives one entry's machine to an entry of the form `HOST:4460`.
- **Cause.** The check for another user of an address compares the looked-up addresses with their ports, and ignores the targets of NTS redirects.
- **Fix.** None has been tried.
- **Test.** None: the move that it lacks would follow a periodic lookup, which takes a minute.
