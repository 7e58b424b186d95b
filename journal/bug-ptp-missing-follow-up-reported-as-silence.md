# A PTP server without Follow_Up messages is reported as silent (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** "has sent no recent reply" in `curlewctl sources`, although the server answers each request.
- **Cause.** `UnicastClient::describe_problem` checks only for Announce and Sync messages.
- **Fix.** None has been tried.
- **Test.** None.
