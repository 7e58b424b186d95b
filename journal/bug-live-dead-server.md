# A live run passes although its servers died

Found by the model tester of the operator's tools. Two servers were killed before they were to lie, and the run passed with `liars: held`. Nothing checked a
server's process, and a small fleet loses fewer exchanges than the 100 that are tolerated.

The server's task now checks its process every second, before a scheduled outage and at the end. An exit or a pause makes the run invalid. It costs two
system calls a second for each server. `test_failed_server_makes_the_run_invalid` in `test_live_verdicts.py` shows it.
