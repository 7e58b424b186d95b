# Where the time goes

## The question for a cluster

On one machine, 1,000 daemons of `twelve-sites` keep 8 cores 88% busy. That cannot show what 40 shards do to each other: each holds a different site,
they share 20 servers, and all wait for the slowest warmup. Does the whole fleet of 40,000 run validly on 320 cores, and which phase and which machines are last?
