# The survey ignored a silent address of a name

- **Found by** the model tester of the operator's tools.
- **Showed as** a proposal of 529 us, without a warning, for a pool whose member at 100 us was down.
- **Cause.** The survey counted the answered source ports of all addresses together, but the daemon may poll any one.
- **Fix.** A proposal above zero needs replies from each address on eight ports. The stated route coverage is that of the
  least covered one. An address family that never has a route needs no reply, so dual-stack names work on IPv4 hosts.
- **Cost.** A name with a dead address gets no proposal, and a pool of over 12 members needs a longer `--duration`.
- **Test.** `test_name_with_a_silent_address_gets_no_proposal` in `tests/system/test_survey.py`.
