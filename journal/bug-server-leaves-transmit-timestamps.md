# `curlew-server` left transmit timestamps in its receive buffer

- **Found by** the model tester of the daemon, by reading. A regression of `bug-duplicated-request-timestamp.md`.
- **Showed as** timestamps that stayed queued after a wake-up. Under sustained load they would fill the buffer, and requests would be dropped.
- **Cause.** Each wake-up read 64 timestamps and 64 requests, but each stacked device adds a timestamp to a reply.
- **Fix.** Each wake-up reads all timestamps.
- **Cost.** One more system call after a full batch.
- **Test.** `ServerTest.OneWakeUpReadsMoreTransmitTimestampsThanABatchOfRequests`.
