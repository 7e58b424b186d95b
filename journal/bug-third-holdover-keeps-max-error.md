# After two holdovers, `max_error` hid the advertised growth

**Found by:** the model tester of the core; the two-step fall and the pause by reading.

**Symptom:** Servers with a constant root distance lost their reference three times. In the third holdover, true time was up to 125 us outside a proved bound of 30 to 46 us.

**Cause:** The end of a holdover counted as an update. Such a server has no other falls, so two holdovers, or one that ended in two steps, became its regular growth between updates.
Separately, a pause of the daemon with replies in flight counted toward the 2.1 s of constant root distance.

**Fix:** If the root distance stays within 15.26 us from one reference timestamp to the next, falls beyond rounding free no growth, until four have followed without such an interval.
The 2.1 s must pass on the server's clock too.

**Cost:** A server whose polls keep one phase to its updates looks constant, and may count with its growth since the last update. A server that never stays healthy for
a whole update interval between holdovers still looks like one with regular updates.

**Test:** `ConstantDistanceTest.GrowthCountsInEveryHoldover`, `ConstantDistanceTest.GrowthCountsAfterAHoldoverThatEndsInTwoSteps` and
`ServerErrorLimitTest.PauseOfTheHostDoesNotShowAConstantDistance`.
