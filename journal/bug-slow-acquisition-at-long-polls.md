# Acquisition took minutes at long poll intervals

- **Found by** the model tester of the core, on the real daemon.
- **Showed as** up to 256 s without answers while six servers replied: after late servers, a contradiction or an undecided month end.
- **Cause.** None of these started a burst of polls. The rate limits start at 500 ppm, and converge slowly on exchanges that are one or two long polls old.
- **Fix.** With a `poll_interval` above 1 s, a burst follows the first accepted exchange after the host loses its estimate, and the one that gives it an estimate.
  Requests between the loss and that exchange use basic mode.

  | Time until lasting answers, in virtual time, before and after the fix | 8 s polls | 16 s polls |
  | --- | --- | --- |
  | From the start of late servers | 48 s, 4.4 s | 125 s, 14 s |
  | From an undecided midnight | 57 s, 2.5 s | 120 s, 2.5 s |
  | From a contradiction | 50 s, 3.1 s | over 158 s, 3.1 s |

- **Cost.** A burst adds up to eight requests for each server at 16 s polls, which slower polls compensate. A host that is 32 polls ahead of its schedule gets no such burst.
- **Test.** `tests/host/slow_polling_test.cpp`. Without the fix, the nine cases of these three triggers fail.
