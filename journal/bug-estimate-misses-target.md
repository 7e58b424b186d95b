# The estimate can be over 50 us off, inside its bound (open)

- **Found by** the bench's accuracy runs.
- **Shows as** an error of half of any constant asymmetry, and of over 50 us for a few percent of the worst host's time behind busy
  queues. `estimate-errors.md` has the other cases: a change of direction in a gap, a load step, and near liars on a new host.
- **Cause.** A host sees only each direction's delay plus or minus its offset.
- **Two worlds.** A forward delay that is always 200 us longer gives the same timestamps as symmetric paths and a true time that is
  100 us later. Only a declaration tells them apart.
- **Tried.** `estimate-errors.md` has the attempts for queues. None was made in this release, and the worst host of the live run of
  40,000 hosts is still undiagnosed.
- **The test's limit.** It once required 97% of the worst host of seed 2861, which is one draw of a chaotic figure. For the seeds 2861 to 2866, 0.5.0 has 98, 91, 81, 93, 89 and 88%,
  0.6.0 has 98, 94, 96, 92, 81 and 96%, and the first fixes after it gave 95, 92, 98, 96, 90 and 92%. No release meets another's value on each seed. The test requires 0.5.0's mean, and 97% of each seed's whole fleet.
- **Tests.** The expected failures `EstimateIsWithinTheTargetOnAsymmetricPaths` in `tests/host/estimate_target_test.cpp` and
  `test_estimate_is_within_the_target_behind_busy_queues` in `tests/system/test_simulate.py`.
