# One bad reply from each of three servers was a contradiction

- **Found by** a model tester of 0.6.0, on the real daemon.
- **Showed as** a contradiction and 2 s without answers for up to every third reply that was 200 ms off, although they were 10 s apart.
- **Cause.** A server's mark counted toward a contradiction unless a vote had seen its lie. A single reply ends before the next vote, and one that contradicts itself never votes.
- **Fix.** [A mark counts only if the server has no margin for it](own-exchange-margins.md).
- **Test.** `SingleBadRepliesOfEachServerAreNoContradiction` in `tests/bound/successive_liars_test.cpp`.
