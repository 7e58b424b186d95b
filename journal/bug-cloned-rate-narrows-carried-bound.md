# The saved rate of another oscillator made carried answers wrong

- **Found by** the model tester of the core, by reading; reproduced in virtual time by a model developer.
- **Showed as** `route_compensated` answers that excluded true time, with a rate that was 211 ppm wrong and a rate bound of 66 ppm.
  It needs `route_floors = true`, a reboot onto another oscillator with the same machine ID, a queue that agrees with the saved rate, and
  a detour in the first seconds. One of 800 random cases failed, and none of the same 800 without a calibration.
- **Cause.** The carried interval started with the assumption that the rate is within 30 ppm of a saved baseline of over 30 minutes.
  The proved interval makes no such assumption after a reboot.
- **Fix.** The rule is deleted. Only the proved rate limits bound the first slope, as without a calibration.
- **Cost.** A detour in the first seconds of a boot is carried no longer than on a new host.
- **Test.** `tests/host/cloned_calibration_test.cpp`.
