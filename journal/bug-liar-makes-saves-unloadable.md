# A liar made reported saves unloadable

**Found by:** the model tester of the core; the cases with too many liars by the random test.

**Symptom:** One server sent random timestamps while three were unreachable. Saves succeeded, but the next start logged "the
estimator rejected the calibration's state", and lost the rate and the baseline.

**Cause:** The decoder rejected values that the encoder wrote, and one such value failed the whole state. A young generation
acquires from f + 1 votes, so a liar's shifts widened it beyond `kSupportedTimes`. More liars than are tolerated also caused
slopes of up to 10^13 ppm, most often in the baseline alone.

**Fix:** The decoder intersects each bound with the supported times, so files that were already written load too. Any other
invalid bound, or an unsupported baseline, is omitted, and the rate stays. An unsupported fitted slope costs the offset. If the
served slope or the origin is unsupported, the encoder omits the estimate. The ceiling is outside the estimator's state.

**Cost:** An omitted part raises no alarm. The format is unchanged.

**Test:** `LyingServerSaveTest` loads every save of a host under random lies, outages and restarts. Without the fix, most seeds with
tolerated liars fail; with only the bound's fix, 29 of 3,000 seeds; with all of it, none. Also
`ExtremeInputTest.BoundsStayOrderedAndStateStaysRestorable` and `SavedStateTest.TruncatedStateGivesNoBoundAndOnlyAnIntactRate`.
