# A host that kept replaced, wrong servers stayed `proved`

**Found by:** a model tester of the audit's first fixes.

**Symptom:** Two hosts polled servers that were 200 ms wrong. One got right servers and recorded the step. The other's answers passed, before and after.

**Cause:** Steady answers exempted a host, although they only showed that it still had the earlier time.

**Fix:** Servers that a host leaves at a step stay in doubt until it accepts them again, or until a record shows that they stepped. See [the invariant](audit-positive-evidence.md).
The records do not show which set is right. A host that changes to wrong servers therefore contradicts all hosts that keep the right ones, until it returns.

Three first attempts failed:

- Any later step ended the doubt. In 6 of 900 model fleets that was a freeze, and in one of 2,000 an earlier step that a detour had delayed.
- A server that was only silent after the step counted as left. A freeze before an outage would then contradict the fleet. The host must now have removed it, or have accepted another.
- All servers of the last 3 minutes counted as left, even if their successors had confirmed their time before a freeze.

**Test:** `WitnessTest.HostThatKeepsReplacedServersIsContradictedUntilTheyStep`, the tests after it, and `FleetModelTest`.
