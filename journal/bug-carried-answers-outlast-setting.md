# Carried answers outlasted `route_floors = false`

**Found by:** the model tester of a cluster's record.

**Symptom:** After a reload, a restart or an upgrade in a detour, readers got `route_compensated` answers for another 6
s.

**Cause:** The inherited segment was narrower than the proved bound, so it stayed until it expired.

**Fix:** If the setting is false, a segment with that flag is withdrawn within 1.5 s. The flag is on the page, so this
needs no calibration.

**Cost:** None.

**Test:** `ServerCorrectionTest.CarriedAnswersEndWithRouteFloors`.
