# A daemon without standard descriptors logs into the clock page

- **Found by** a model tester of 0.6.0.
- **Shows as** an unsynchronized host with healthy servers, after `curlewd >&- 2>&-`.
- **Cause.** Nothing reserves descriptors 0 to 2, so the page gets descriptor 2, and each log line overwrites a part of it.
- **Fix.** Invariant: no file of Curlew gets a standard stream's number. `run_program`, which starts every program, occupies each closed one with an `O_PATH` descriptor.
  Unlike `/dev/null`, that keeps the error of a write, so lost output is still a failure. The library occupies them only while it opens a file, now also for its short-lived descriptors.
  A second model tester found that one thread could release them while another opened a file, so the threads now share one reservation (`ConcurrentOpensNeverGetTheNumberOfAClosedStandardStream`).
  A descriptor that the application itself opens and closes meanwhile can still free such a number.
- **Test.** `test_closed_standard_descriptors_name_no_file_of_the_daemon`, its twin for another program, and `test_clock_opens_no_file_as_a_closed_standard_stream`.
