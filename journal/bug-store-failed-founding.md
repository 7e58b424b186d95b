# A plain restart of all nodes often fails its founding

Found by the model tester of the store's recovery. Three of six restarts took about 40 s in place of 15 to 20 s.

## Cause

The first primary ended its offer as soon as etcd had a quorum of two, so a slower third node never entered. Until etcd
has reached all members, it reports cluster version 3.0, with which Patroni elects no leader.

## Fix

The first primary keeps its offer, and does not start Patroni, until etcd reports a later cluster version.

## Test

`test_first_primary_keeps_its_offer_until_all_nodes_have_entered` in `test_postgres_restarts.py`.
