# The delay survey

A survey must propose one-way delays, and a round trip does not show its split. The example has a remote
path of 300 us forward and 100 us back, root distances of 1 us, and a slack of 6% plus 2 us.

| Option | Near path | Proposal (us) | Result |
| --- | --- | --- | --- |
| Half of the least round trip (computed, not built) | | 186, 186 | False by 86 us, and no round trip ever disproves it |
| Limits against all servers' clocks (default) | 10 us each way | 267, 76 | True if the servers are honest during the survey |
| The same with `--max-asymmetry 4us` | 40 us each way | 270, 80 | Also assumes that much of the shortest path |

Each packet excludes a half-plane of the host's offset and rate. The survey clips a polygon with all
packets of 20 s, and takes each packet's least delay over its vertices. The bound estimator was no fit: it
looks only backward, so its first intervals are wide, and the widest would set the minimum.

In 1,000 random networks with up to six paths, any asymmetry, queues and honest server errors, no proposal
exceeded a true delay, with the percentage slack at zero.

A server that is wrong by less than its path hides looks like an asymmetric route. Capping each direction
at half of the round trip would cover that, but leaves 100 us of bound in the example. The survey
instead names each path whose directions differ by more than 10 us.
