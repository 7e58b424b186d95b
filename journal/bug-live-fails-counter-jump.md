# `live` fails a counter jump that `simulate` passes (no bug)

- **Found by** a model tester of the live bench.
- **Experiment.** Eight hosts for 20 s, with ten jumps from -1 h to +1 h. The verdicts differ for -2 s, -300 ms and +1 h, and agree for the other seven.
- **Cause.** In those three, every probe of both runs is right. Only the stamps fail, which `simulate` does not have: 0.24%, 0.44% and 2.7% of those on the stamping host, or 50 to 540 ms.
  They have no answer, but a recorded interval, which is wrong until the daemon has seen the jump. The simulated daemon wakes at the jump, and a host has one probe a second.
- **Outcome.** `live` is right: a counter jump is outside the fault model, and those intervals miss true time. `bench/docs/events.md` now says that the verdicts can differ.
