# A store node whose clock was ahead kept a restarted cluster down

- **Found by** the model tester of the operator's tools.
- **Showed as** nodes that waited for a running peer, whose clock had been 8 hours ahead at its start. No batch was lost.
- **Cause.** Each node issued its certificates as valid from its current time.
- **Fix.** They are valid from 1970 to 9999.
- **Cost.** A stolen certificate no longer expires after ten years. A new secret revokes it.
- **Test.** `test_certificate_is_valid_by_any_clock` in `tests/system/test_postgres_credentials.py`.
