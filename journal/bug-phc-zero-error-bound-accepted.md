# A zero `error_bound_file` was accepted beside `ptp4l_socket`

- **Found by** a model tester of 0.6.0.
- **Showed as** answers that missed by up to 60 us.
- **Cause.** The file was checked only without ptp4l, and ptp4l's offset only without the file.
- **Fix.** Each configured check applies independently of the others.
- **Test.** `HardwareClockTest.ZeroErrorBoundIsNoEvidenceBesidePtp4l` and `PtpConfigTest.MaxErrorLimitsTheOffsetBesideAnErrorBoundFile`.
