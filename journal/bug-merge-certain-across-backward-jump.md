# A merge called the order certain across an accepted backward jump

- **Found by** the model tester of clients.
- **Showed as** overlapping, misordered events with `uncertain` 0.
- **Cause.** Stamp files identify their page by its inode, which a backward jump kept.
- **Fix.** The daemon continues in a new page file. A generation number in the page would not reach the inline read of running programs.
- **Cost.** Readers find the new file within 250 ms.
- **Test.** `tests/system/test_backward_consent.py`: `test_backward_consent_moves_readers_to_a_new_page_file`.
