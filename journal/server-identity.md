# Server identity

Release 0.6.0 replaced the inference of votes with [votes from the configuration](votes-from-configuration.md).

## Problem

Path state first followed the configured name. When an honest server took a liar's name, the liar's floors made it a
third liar, and answers were 370 us outside the bound. Release 0.2.0 made state follow the address, and ended with four
registries: the daemon's address sets, the claims on votes, the paths of the estimator, and each server's protocol
state. Each was updated by its own calls, in an order that mattered. They disagreed:

| Sequence | Result |
| --- | --- |
| An unchanged reload moved a vote to a server's second entry, while the first kept its state | Two votes for a liar; answers 586 us wrong |
| All servers were replaced by names that did not resolve | The names took over the old state; wrong answers for 76 s |
| An entry got a new address | It kept the old address's DENY |
| Seven entries named three machines | Three liars tolerated, so no quorum |
| Three names of one pool of five | One vote, with one liar tolerated, so no quorum |

## Choice

`ServerIdentities` holds one record for each entry. After any change, one function derives the address in use, the
votes, the duplicates and the owner of each learned path from the whole list. The host then rebuilds the estimator if
anything moved, as a restart does. The calibration stores the records, so a restart is a reload.

| Question | Choice | Rejected |
| --- | --- | --- |
| Which of two entries of one machine is polled | The first in the list | The first to resolve, which differs between starts. Polling both hides the mistake in the configuration. |
| A server that moves to another entry | Its state moves with it, in the rebuild | A wait of 3 minutes for its samples to expire, which needed the registry of claims |
| An entry that has not resolved | It keeps the last lookup of the same configured address, and nothing else | Any unclaimed state, which is the second row above. Polling the saved addresses, which may be stale. |
| An address that becomes a name | A start or a reload waits up to 250 ms for lookups | Waiting for all, which one dead name would make last for seconds |
| Duplicates under a configured `tolerated_liars` | Silent votes make up the number | Lowering the count, which weakens what the operator stated |
| A pool or a machine on several networks | A pool if two names share an address and each has over two of one family | Always a pool, which gives a dual-homed liar two votes. Never, which is the last row above. |
| A silent server's sockets | Replaced at each timeout | Kept for the sake of their multipath members: a stale NAT entry then needs a restart |

The rejected options of release 0.2.0 have the results above; the others were reasoned about, not built. A machine with
three addresses of one family under two names is taken for a pool, and needs a `group`. Replies cannot tell the two apart: a
liar can vary its headers by address, and honest GPS servers all have the same ones.

Three later faults came from trusting lookups too far:

| Configuration | Result | Now |
| --- | --- | --- |
| A round-robin name beside four of its five members | The name joined all into one machine: one vote, no liar tolerated | A name that covers two unrelated entries is a pool: five votes |
| Five names of a dual-stack pool of three machines, or three names after a failover | Five votes, or two for one machine | Pools use one address family. The cost is that a pool does not fail over to the other. |
| NTS servers whose names resolve to one address | Each duplicate lowered the liar count, down to one vote that needs one stolen key | With `nts` or `key`, the count follows from the configuration alone |

State is safe only under at least the liar count with which it was learned. An early version was 339 us outside the
bound for 7 s when six servers became three, because two of the three kept paths were the liars'.

## Failures on the way

- The random test found that an unchanged restart could move a pool name: an entry without state preferred any learned
  path to its own address. With 300 seeds instead of 4, it found that the order in which pool names chose
  depended on their state. A name now moves only off a machine that another uses, and only to a free one.
- Acquiring the bound again after every change of a name's address cost 100 ms of answers at a half-width of 450 us. A
  lookup now does so only if it completes a start or a reload. Later ones add up, and end the bound above the liar count.
- Resetting the backoff at each new address would let a dual-stack server's RATE codes be forgotten at every failover. It
  belongs to the machine.
- Counting a pool name's move as a removed server would have ended holdover 5 s into an outage. A path counts as removed
  only if no entry resolves to its address.

## `max_error`

Taking the smaller of `max_error` and the advertised error would discard a server's only way to report holdover.
Subtracting the lowest advertised value fails for a host that starts during the holdover. The host therefore waits
for a sign of health: a value that falls, or one that never changes.
