# The audit passed carried answers that rested on false declarations

- **Found by** a model's review of changed tests, which ran the audit's tests with `route_floors = true`. It was shown in virtual time only.
- **Showed as** up to 170 s of wrong answers with the grade `route_compensated`, which passes. More than f declarations were false and later
  disproved, but a reload or an earlier disproof had left only f of them in use.
- **Cause.** The audit ended the contradicted period at the next fresh segment. A carried segment is fresh, but its end comes from an earlier proof.
- **Fix.** `HoldoverTracker` counts carried segments as a [holdover](bug-audit-passes-holdover-on-false-declarations.md), so the period lasts until the next fresh, proved segment.
- **Cost.** Carried answers that directly follow a contradicted or untraceable period share its verdict, even if they were right.
- **Test.** `RandomDeclarationsTest` now runs with both values of `route_floors`. Seeds 77 and 86 fail without the fix, and 2,000 seeds passed once with it.
