# A slow demotion starts PostgreSQL twice

Found by a developer's fault run that paused both standbys for 30 s. The former primary later took 260 s to follow the new one.

Its shutdown waited for the standbys, so Patroni began the demotion again in a second thread. Both threads started a server, and Patroni remembered
the one that failed. It then stopped nothing, and a copy replaced the directory under the running server. No batch was lost.

A second offline demotion now returns at once, and a copy stops the server that holds the lock file. There is no cost.
`test_slow_demotion_is_not_repeated_in_a_second_thread` in `test_postgres_restarts.py` shows it.
