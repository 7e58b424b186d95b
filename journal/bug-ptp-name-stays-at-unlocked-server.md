# A PTP entry stays at an unlocked server after its name has moved

- **Found by** a model tester of 0.6.0.
- **Shows as** a silent source until a reload, while the old grandmaster still announces clock class 248.
- **Cause.** `ServerLink::receive_reply` counts every PTP packet as an exchange, so the address never looks silent, and each lookup keeps it.
- **Fix.** A PTP server that has sent messages but offered no usable time for 15 s counts as silent: the daemon resolves the name and tries its next address. A periodic lookup does not keep such an address.
  This covers each problem that `sources` names, such as a refused grant.
- **Test.** `ServerLinkTest.PtpServerThatSendsNoUsableTimeFailsOver`.
