# More threads do not shorten the merge of one slice (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a slice of 200 sources that takes as long on eight threads as on one, for twice the CPU time.
- **Cause.** A round with several tasks does not use the packed path, and one thread encodes and compresses all events.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
