# The scorer took the start of a detour for a shift

- **Found by** a model's review of changed tests.
- **Showed as** an honest width of 2,423 us in place of 1,323 us, for 3 minutes after a detour of 1 ms at eight polls a second. Liars could have widened a bound that far unnoticed.
- **Cause.** Once the longer route was steady, the scorer compared it with the last exchange of the shorter one, and added the longer delay as a [shift](bug-liars-take-turns.md).
- **Fix.** A shift counts only if the opposite delay fell.
- **Test.** `StartOfADetourIsNoShift`.

## An inherited holdover was compared too

Once a restarted daemon [kept an inherited holdover](bug-restart-ends-holdover.md) for longer, `cold-start-rise-after-drain.toml` failed the `liars` rule on one answer.
Its segment preceded the first lie, and the same scenario with outages in place of the lies gave the same interval to the nanosecond. The scorer now
compares no answer until the restarted daemon has published a segment.
