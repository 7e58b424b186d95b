# A shared declaration that is slightly false, or becomes false slowly, gives wrong answers

**A limit.** `SmallFalseDeclarationMissesByAtMostItsErrorUntilItIsCorrected` and `SlowlyFalseDeclarationMissesByAtMostItsErrorUntilItIsRemoved` assert it and the recovery. The [bound without declarations](bound-replay.md) holds regardless.

**Found by** the model developer of the declaration monitor. **Open**, because the inputs equal those of a world inside the fault model.

Two near servers are 20 us away. Four remote ones have 400 us each way, of which 380 us are declared. Their circuit then
moves s from the requests to the replies, at 1 us a second. The four are now liars, so the bound follows them, and
proved answers exclude true time. The audit grades them `proved`.

| | Remote paths | Near servers | The host's counter | Liars |
| --- | --- | --- | --- | --- |
| World A | 400 − s and 400 + s | Right | Steady | Four |
| World B | 400 and 400 | Ahead by s | Gains s, which is 1 ppm | Two |
| World C, for s within the near servers' limits | 400 and 400 | Right, with paths of 20 + s and 20 − s | Has gained s | None |

Every timestamp is the same in all of them, and true time differs by s. In B, the second promise requires a bound that is no
wider than with the near servers silent, which is about 40 us. In A, a right answer needs one that is wider than s. No host does both.

Ignoring the declarations whenever they alone exclude a server would fix A. It was rejected, because two liars, or with a rule for
single servers one, could then widen every host's bound tenfold for as long as they lie.

The observable parts are handled. A round trip below the declared sum, or a change that is faster than the bound can follow, ends the
declaration. Once s exceeds the near servers' limits, both are falsetickers, which fires `CurlewServerWrong`.

**Tests.** The expected failures `DeclarationThatIsFalseByLessThanTheBoundGivesNoWrongAnswer` and
`DeclarationThatBecomesFalseSlowlyGivesNoWrongAnswer` in `tests/host/declaration_monitor_test.cpp`.
