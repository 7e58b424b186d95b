# Mergers deleted slices that a longer retention had not yet copied

**Status:** Fixed.

**Found by:** a model tester of the stream at its limits.

**Symptom:** One of three mergers had a longer `--retention`, and was stopped for 12 s. Six slices became permanent gaps, with 16,990 of 19,900 events left. With slices of 20 ms, load alone lost events.

**Cause:** That merger copies a slice only once it has expired on its holders, and they deleted its group within 2 s.

**Fix:** `ExpiryGuard` keeps a group until a peer whose retention still covers each slice has an including revision. A peer whose retention is unknown counts as having the longest. The first version assumed the shortest, and its tester lost the same events by
restarting with a changed line, which discards the checkpoint that has the peers' retentions.
A disk that is over 90% full is freed regardless, because a shorter retention is the remedy for that.

**Cost:** None with equal retentions. Otherwise one request to each peer for each deleted slice.

**Test:** `test_expired_group_stays_until_the_longer_retention_has_its_copies`.
