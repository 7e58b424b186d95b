# A read error at boot exposed a stale ceiling

- **Found by** a model tester of the unreleased slots.
- **Showed as** a step of 15 s backward, and two overwritten calibrations.
- **Cause.** A load that met a disk fault stayed pending only if it had found no record at all.
- **Fix.** It also stays pending if the fault hides `ceiling`, or both calibrations. See [the invariant](ceiling-slots.md).
- **Test.** `test_read_error_in_one_file_does_not_resume_from_the_other`.
