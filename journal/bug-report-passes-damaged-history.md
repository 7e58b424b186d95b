# A fleet's report said "Passed" for a damaged history (fixed)

- **Found by** a model tester of 0.6.0.
- **Showed as** that verdict beside exit code 3. An untraceable fleet had no verdict, its passed check of the system clock was red, and the first page named no failed host.
- **Cause.** The verdict considered only the grades.
- **Fix.** Damage and untraceable time give "Not passed", with the reason. A failure names the worst host.
- **Test.** `test_report_with_a_damaged_history_does_not_say_passed`.
