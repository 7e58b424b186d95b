# A start around an inserted leap second served time that was 1 s wrong

The model tester of the core started the daemon from 0.9 s before to 0.6 s after midnight, with six honest servers that
repeat 00:00:00. A reply from the first 00:00:00 belongs to the new month, so its flag announced nothing, and the host
acquired a time that the servers then repeated.

The tracker now drops every exchange from the first second of a month, unless a quorum has denied that leap second.
Dropping only flagged replies would miss servers that clear the flag at the first midnight. A start in that second of
any month waits up to 1 s longer.

Test: `LeapSecondTest.StartInASecondThatServersRepeatAfterMidnightGivesNoWrongAnswer`.
