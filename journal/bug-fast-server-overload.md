# Faster polls of 100,000 hosts overload 5 us servers (open)

This was on record. In congestion the hosts raise their rates together, and requests wait for over a second before they
back off. No answer is wrong. It takes 25 times the fleet that Curlew is built for, and `min_poll_interval` avoids it.

The load estimate exempts servers with a service time of up to 6 us. Removing that exemption was tried on 100,000 hosts
with a reboot in congestion, 40 of them scored, on one seed. The queue swell went from 18,700 to 21,800, probably
because 2 us of jitter hides such a queue and a host that starts in congestion assumes capacity. It also cost
`storm-realistic` 3 points of bounds within 50 us (47.8 to 44.8%, 60 hosts). [Earlier attempts](poll-rate.md) changed
the back-off. A saved load estimate is untried; it would help only after a reboot.

Expected failure: `SimulationTest.FasterPollsOfAHundredThousandHostsOnTheFastestServers`.
