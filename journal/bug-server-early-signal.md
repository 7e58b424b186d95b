# A SIGHUP during its start killed curlew-server

The model tester of the network sent SIGHUP while the server read a large key file. It blocked its signals only
afterwards. SIGUSR1 did the same, and SIGTERM gave no exit code 0.

`main` now blocks SIGHUP and SIGUSR1 first. SIGINT and SIGTERM exit with 0 at once until the server runs; blocking them
too would make a stalled read unstoppable.

Test: `test_signal_during_the_first_key_load`.
