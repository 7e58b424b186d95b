# A pinned real-time process 1 starved its writer's thread

**Found by:** the model tester of the clients.

**Symptom:** A kill lost all 400 ms of events instead of 20 ms.

**Cause:** The thread took the affinity of process 1 without the caller's processor. In a container, process 1 is the
caller, so the set was empty.

**Fix:** An empty set becomes every other processor, which the kernel limits to the cpuset.

**Cost:** None.

**Test:** `test_thread_leaves_the_processor_of_a_pinned_process_1` in `test_stamp_writer.py`.
