# The survey dropped an address whose route appeared after its start

- **Found by** the model tester of the store's fixes.
- **Showed as** a proposal of 533 us for a dual-stack name whose address at 100 us had no route for 2 s.
- **Cause.** [An earlier fix](bug-survey-ignores-silent-address.md) removed unroutable address families once, at the start.
- **Fix.** Every address is polled. A family needs no replies only if it had no route at the start of any train.
- **Cost.** An unroutable address takes its share of the source ports again.
- **Test.** `tests/system/test_survey_routes.py`.
