# A moved name stayed at a server that sent DENY

**Found by:** the model tester of the core.

**Symptom:** Every lookup gave only the new address, but the host polled the retired server for 451 s, and had no time for 398 s.

**Cause:** A periodic lookup kept any address with a learned path. Only three unanswered requests ended that, and a denial spaces
requests by 64 to 1,024 s.

**Fix:** The lookup does not keep an address whose server has denied access or keeps sending RATE codes (the verdict `kiss_code`).

**Cost:** A name with rotating answers can lose its learned path after one denial.

**Rejected:** Requiring a recent exchange. At a long poll interval, one lost packet would move a working server.

**Test:** `test_periodic_lookup_moves_a_name_from_a_denying_server` in `tests/system/test_server_names.py`.
