# The bench's report has misleading figures, and is hard to read in places

**Found by** a model tester of 0.6.0, who compared about 2,400 figures with their sources.

| Shows as | Cause | Fix | Test |
| --- | --- | --- | --- |
| The terms of 24 hosts add up to 286 us, and their answers average 207 us. | The hosts sampled 24 adjacent probes of each 127. | Their offsets advance by the golden ratio of 127. Two seeds now give 198 and 199 us. | `BoundSamplerTest` |
| Runs that differ by `--route-floors` or `--declare` list equal settings. | The line had neither. | It names `route_floors` and the declared delays of the stored scenario, so earlier runs get them too. | `SettingsNameRouteFloorsAndDeclaredDelays` |
| `radclock` has 83% "Proved within 50 us" at a coverage of 0%. | Any narrow bound counted. | Only one that holds true time does. Stored runs keep their figure. | `OnlyCompleteAndValidRunThatKeepsItsPromisesMeetsGoal` |
| The evidence names one of 12 failing hosts, and a coverage that the host table does not have. | It stopped at the first host, and promise 2 counts only the time of a lie. | It says both. | `EvidenceCountsEveryHostThatBrokeThePromise` |
| "Worst hosts" lacks its ranking and the largest error. A "-", "honest width" and two periods are unexplained. | | Added | `test_report.py` |
| A printed table has one value on each line, and a comparison has no evidence. | Paper got the layout of a phone. | A printed table shrinks, to half at most. | The same |
| Touch does not zoom, a pan moves one chart, the fault list leaves the window, and colours repeat. | | Each is fixed. | The same |
