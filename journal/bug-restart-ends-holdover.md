# A restart behind a queue ended a holdover early

- **Found by** the model tester of the core.
- **Showed as** up to 1.7 s without answers after a restart at a bound of 900 us, where a daemon that stayed down had none.
- **Cause.** The new estimate replaced the page's segment if its interval was narrower. An answer needs both ends within 1 ms of the
  estimate, which a narrower interval behind a one-way queue can miss.
- **Fix.** A segment that agrees with the estimate stays while the estimate gives no answer. There is no cost.
- **Test.** `RestartBehindAQueueDoesNotShortenTheHoldover` in `tests/host/restart_test.cpp`.
