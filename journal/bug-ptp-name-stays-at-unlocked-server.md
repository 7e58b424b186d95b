# A PTP entry stays at an unlocked server after its name has moved (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a silent source until a reload, while the old grandmaster still announces clock class 248.
- **Cause.** `ServerLink::receive_reply` counts every PTP packet as an exchange, so the address never looks silent, and each lookup keeps it.
- **Fix.** None has been tried.
- **Test.** None: the move that it lacks would follow a periodic lookup, which takes a minute.
