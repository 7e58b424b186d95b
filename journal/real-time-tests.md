# Tests that need their processes to run on time

**Problem.** Eleven system tests check live runs, whose verdict is `invalid` after a stall, or count exchanges in a fixed survey. CI ran them beside 15 other tests
and three builds, and several had failed under that load. No assertion could be loosened.

| Option | Result |
| --- | --- |
| `RUN_SERIAL` | They mostly wait, so it would add the sum of their durations, and the background builds would still run. |
| Repeating a survey until it has its count | That is a rerun until it passes. |
| **A second pass with only these tests, eight cores each, after every build** | Chosen. Four run at a time on 32 cores, and one on a small machine. |

`test_commit_wait.py` needs only a number of commits, so it waits for that number.
