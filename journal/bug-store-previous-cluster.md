# One disk from before a restore replaces the new cluster's data

Found by the model tester of the store's recovery. After a restore into a new cluster, all nodes restarted, one with its
disk from the earlier cluster. All 54 batches since the restore were lost. In a running cluster with an equal term,
such a node copied nothing, and its Patroni exited and restarted without end.

## Cause

Each cluster counts generations and timelines from the start, and nodes compared them across clusters.

## Fix

An offer has PostgreSQL's system identifier. A disk whose identifier differs from that of both others counts as lost. If
the disks with data disagree and no two agree, the cluster waits and names them. In a running cluster, a node
with another identifier is in no term of the leader, so it copies the leader's data.

## Tests

`test_disk_of_a_previous_cluster_is_replaced` in `test_postgres_damage.py`, and
`test_disk_of_another_cluster_counts_as_lost` in `test_postgres_positions.py`.
