# The audit failed healthy hosts of curlew-server

The model tester of the network ran `curlew-server --max-error 5us`, and `audit --fail-on-violation` found the host not
traceable to UTC. Above stratum 1 the server sent 127.127.1.1, the reference ID of an undisciplined local clock, with or
without `--local`. It now sends 127.127.0.1 without `--local`. Clients cannot tell an older server from a local one, so
the servers must be upgraded.

Test: `SystemReferenceTest.OnlyALocalReferenceIsUntraceable`.
