# An early denial let holdover cross a leap second, and a late restart discarded a valid one

Both were leads from reading. The model tester of the core showed the second on the real daemon.

1. A denial from any time of the month's last day stood until a server disputed it. If the servers announced the leap
   second later and an outage hid that, holdover answers were 1 s wrong.
2. After a reload or restart had cleared the votes, one false announcer overrode the denial. In the month's last second
   that cost 3.3 s of answers, or a whole detour.

Only replies from the last 40 s now count as a denial. IRIG-B references announce a leap second 59 s ahead, and a server
needs a poll to learn of it; a server that announces still later counts as a liar. Such a denial includes an honest
server, so the rule that let one announcement override it is gone.

A host that hears no quorum in the last 40 s of a month is unsynchronized from 1 s before midnight until it does. That
can include a host whose servers limit it to one request in 64 s.

Tests: `LeapSecondTest.HoldoverEndsAtAMonthEndWhoseAnnouncementAnOutageHides` and
`FalseAnnouncersDoNotOverrideADenialAfterARestart`.
