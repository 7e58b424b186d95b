# Short paths that change alike get their false declarations back

**Found by** the model developer of the declaration monitor, who recorded it as a limit. Six paths of 70 us each way, with
65 us declared, change to 5 and 135 us. The host suspects all six, restores them at its next review, and then serves proved
answers that exclude true time, without an alarm.

**Cause.** A suspect declaration returned if its interval held the *middle* of the servers' undeclared interval, and that was
within 200 us. Paths that change alike move that middle with them, so they confirmed each other.

**Fix.** While more declarations are ignored than servers may lie, a declaration returns only if it holds, within 20 us, for
*every* time that the other limits allow. The 20 us are below the error that a host overlooks anyway. They let a
declaration of 94% of a 400 us path return beside a near server at 20 us. With fewer ignored declarations, the others
decide the bound, and the rule is unchanged.

**Cost.** After a contradiction that is shorter than the round trips, such as a short freeze, declarations that no near server
can confirm stay suspect until they are edited. That already held for hosts whose servers are over 100 us away. It now also
holds for those that rest on `--max-asymmetry` or on a cable's length, if the nearest server is 20 us further away than their slack.

**Test.** `ShortPathsThatChangeAlikeDoNotConfirmEachOther` in `tests/host/declaration_monitor_test.cpp`.
