# Successive liars disprove every true declaration

**Found by** a model's review of inherited bounds. A server that reports a residence time 100 us too long makes its round trip
shorter than the declared sum. The host disproved the declaration until an operator edited it. Liars that took turns, never more
than two in 3 minutes, so ended the 50 us bound for good.

**Cause.** The round trip is the host's elapsed time less the server's residence time, and the disproof trusted both.

**Fix.** A disproof now needs evidence that no liar can produce: the elapsed time alone is below the declared sum, or more
paths than may lie show a short round trip within 3 minutes. Otherwise the declaration is suspect, which ignores it just as
well, and cannot return until 3 minutes after the last short round trip. A short round trip also no longer lowers the path's
minimum, which had kept the review from ever restoring the declaration.

Comparing with the path's lowest earlier residence time was rejected, because a server that lies from the start sets that value.

**Cost.** One or two paths that beat their declarations by less than their servers' residence time show `(suspect)` in place of
`(disproved)`, and get them back 3 minutes after the route is long again. They are within the tolerated liars.

**Tests.** `SuccessiveOverstatedResidenceTimesDisproveNothing` and `ShorterSharedRouteIsDisprovedDespiteLongResidenceTimes` in
`tests/host/declaration_monitor_test.cpp`.
