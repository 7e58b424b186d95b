# An inherited segment ran through a leap second

- **Found by** the model tester of the bound, by reading; reproduced in virtual time by a model developer.
- **Showed as** answers that were wrong by 1 s after midnight, when the servers announced a leap second only in its last 40 s,
  and the daemon restarted then without a saved bound.
- **Cause.** The old daemon had a denial, so its segment crossed midnight. The new one kept that segment for as long as it was
  narrower than its own bound, although it knew of the leap second. A reload could keep a segment in the same way.
- **Fix.** A segment that runs through the pending leap second is replaced at the first estimate.
- **Cost.** The bound can be wider, or absent, for the first seconds after such a restart.
- **Test.** `LeapSecondTest.InheritedSegmentEndsAtALeapSecondThatIsAnnouncedAfterIt`.
