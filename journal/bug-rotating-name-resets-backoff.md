# A name with rotating answers forgot its server's rate limit

**Fixed.**

- **Found by** reading the code; a model developer reproduced it on a simulated host.
- **Showed as** 50 requests in 10 minutes to a server that always sent `RATE`, in place of 10.
- **Cause.** A name [leaves a refusing address](bug-moved-name-stays-at-denying-server.md), and each move reset the backoff.
- **Fix.** An entry keeps the rate limit of each former address, and resumes it on a return. It expires with that address.
- **Cost.** After a return, the first request can wait up to 64 s.
- **Rejected.** Keeping the backoff at every move, which would slow a new server's polls for up to a day. Resuming a denial, which can delay a request by 1,024 s.
- **Test.** `RateLimitOutlastsARotationOfTheNamesAddresses`.
