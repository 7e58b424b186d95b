# One flipped bit in an unused page ends all commits after a failover

Found by the model tester of the store's recovery. One bit of `template0` was flipped on the synchronous standby, which then
became the primary. No node could copy its data, and nothing was acknowledged.

## Cause

Each change of primary needs [a copy](bug-store-rewind.md), and `pg_basebackup` fails on a checksum error.
The primary never stepped down, and had the greatest term in any founding.

## Fix

A primary that counts a checksum failure stops, marks its data with `curlew-damaged`, and gives up the leader key.
Its disk is the one faulty disk, so the other two have every commit. It offers no position, and later copies the winner's data.
A copy without verification was rejected: it would spread a damaged page of results to all three disks.

## Cost

Commits resumed about a minute after the primary was killed. If a second disk is lost meanwhile, the cluster waits.

## Test

`test_primary_with_a_damaged_page_is_replaced` in `test_postgres_damage.py`.
