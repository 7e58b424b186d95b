# A chronyd that had not read its refclock line could form a timing loop

This was known from reading. `curlewd` checked the line in the file, but chronyd reads the file only at its start. An
operator who added the options and did not restart chronyd had an unmarked feed.

chronyd creates its socket at its start. `curlewd` now sends nothing to a socket that is older than the file's last
change in this boot, and reports why. It checks the line again for each new socket. A socket that has passed stays
accepted. Changes from an earlier boot are ignored, because a clock that starts behind would make them look recent.
Asking chronyd was rejected: its command port may be closed, and its protocol is internal.

The cost: if that file changes, even in its mode, before `curlewd` has [first seen the socket](bug-feed-ends-after-touch.md), chronyd needs a restart. A chronyd
that was started with another file is still not detected.

Test: `test_a_chronyd_that_is_older_than_its_refclock_line_is_not_fed`.
