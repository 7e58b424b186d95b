# A PTP server without Follow_Up messages is reported as silent

- **Found by** a model tester of 0.6.0.
- **Shows as** "has sent no recent reply" in `curlewctl sources`, although the server answers each request.
- **Cause.** `UnicastClient::describe_problem` checks only for Announce and Sync messages.
- **Fix.** It names the Follow_Up once two-step Sync messages have had none for the receipt timeout.
- **Test.** `UnicastClientTest.ProblemNamesMissingFollowUpsUntilOneArrives`.
