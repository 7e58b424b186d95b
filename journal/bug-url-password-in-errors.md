# An error prints the password of a misplaced URL

Found by the model tester of the operator's tools. Only the value of `--results` was treated as a URL. Given as a run's id, as a file to deliver
or under a mistyped option, it was quoted whole.

The one place that prints a program's final error now hides every argument that has a URL's password, and `deliver` refuses a
URL before it logs anything. The fix has no cost. `test_misplaced_url_does_not_reveal_its_password` in `test_outboxes.py` shows it.
