# Two current nodes do not resume commits after one of them restarts

**Closed** by [the majority store](majority-store.md). Any two stores now acknowledge: `test_store_that_lost_batches_hides_none_while_their_other_copy_is_down` in `tests/system/test_results_majority.py`.

Found by the model tester of the store's recovery. The asynchronous standby is down, and the synchronous one
restarts with its disk intact. Nothing is acknowledged until the third node runs. 0.4.0 resumed within 10 s. No batch is lost.

## Cause

A restarted node [does not vote](bug-store-stale-quorum.md) until the other two have a leader or all three compare their logs.

## Two worlds with identical inputs

Call the primary P, its standby S, and the third node T.

| Step | Harmless world | World with one old disk |
| --- | --- | --- |
| 1 | T is killed. P and S acknowledge batches. | T is cut off from both. P and S acknowledge the same batches. |
| 2 | S is killed. | P is cut off from S, and S reaches T again. |
| 3 | Nothing happens. | P's lease ends. S and T elect S, and acknowledge batch B. |
| 4 | S starts with its own disk. | S and T are killed. S starts with its disk of step 2, and reaches P. |

P receives the same messages at the same times in both, and S starts from the same bytes. So they decide alike. If they go on in the
second world, readers miss B, and T's copy of it is in a superseded term. 0.4.0 went on, and [lost such batches](bug-store-stale-quorum.md).
With P and S exchanged, `test_old_disk_and_paused_standby_elect_no_primary` runs the second world.

## Options

| Option | Why it was rejected |
| --- | --- |
| Go on if S returns within P's lease | If P's virtual machine is frozen with its counter during step 3, P measures the same short time in both worlds. Batches would depend on clocks. |
| P and S remove T from etcd's members in step 1 | The worlds stay identical if S fails before the removal commits, as in the test. After it, S and a T that was only cut off cannot replace P, which they can now. It trades one wait for another, and needs a second kind of founding. |
| Go on, and merge B when T returns | Until then readers miss B, and its only copy is on T. |

The operator can end the wait: a replacement for T with an empty directory declares T's disk to be the one lost disk.

## Test

`test_commits_resume_after_the_standby_restarts_without_the_third_node` in `test_postgres_restarts.py` is an expected failure.
