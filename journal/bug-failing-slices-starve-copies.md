# Slices that keep failing delay all copies and revisions (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** new slices with one copy, revisions that never come, and waiting readers. One host's stamp file was moved before its merge, or its files are unreadable while its index is served.
- **Cause.** The scheduler queues all of that host's waiting slices again, although none has succeeded. Copies and revisions share that queue, whose oldest slice goes first.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
