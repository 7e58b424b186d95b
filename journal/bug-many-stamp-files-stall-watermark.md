# Many stamp files stall a publisher's watermark (open)

- **Found by** a model tester of 0.6.0.
- **Shows as** a publisher that takes a whole core, and slices that are sealed without its host, at 150,000 files.
- **Cause.** Each change of the directory lists all names again, and each update visits every file.
- **Fix.** None has been tried.
- **Test.** None: the symptom is a delay, which depends on the machine's load.
