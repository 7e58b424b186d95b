# Votes from the configuration

## Problem

Release 0.5.0 inferred which addresses are one machine: from reverse lookups, from an hour's memory of each name's
earlier addresses, from the aliases in NTS redirects, and from `pool`. That took 1,769 lines in `src/host/identity` and the
daemon's lookups. Twelve bugs stayed open, and each had the same form: two worlds give the same lookups, and need opposite
answers. Three IPv4 addresses under one reverse name are one machine, or a round-robin name of three.

## Choice

**Votes are a function of the configuration. Lookups and redirects only select where an entry's packets go.** The operator
states shared machines with `group`. One guard remains: all exchanges with one address in the bound's window belong to one vote.
The same files now have 902 lines, against an estimate of 450. The rest moves learned state with its path and resolves names, which
the estimate had counted as removed. `VoteInvariantsTest` checks the invariant after each of 160,000 random events.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where a destination is kept | With the entry, and with the state that has its exchanges. The bound needs only vote indexes. | In each exchange: the estimator would have to know addresses. Not built. |
| Which of two entries of a machine is polled | The one that already polls it, or else the first | Always the first, as in 0.5.0. A name that briefly resolves to another entry's address then polls it, and both share a vote for the whole window. |
| A redirect that overlaps another vote | It yields, and joins nothing | Joining, as in 0.5.0: two lying key servers then spoil two honest votes. |
| Two redirects that overlap | The one whose name has the other's target yields | The later one: a liar's name could list an honest target, and silence it. |
| IPv6 beside IPv4 without a `group` | An error for numeric addresses. For names, the less used family yields. | Always the IPv6 entries: one failed AAAA query would silence five IPv6 addresses. Counting a dual-stack name as IPv4, because its own IPv6 address already shows an overlap. |
| A redirected duplicate | It asks its key server again each minute | Waiting for a restart, as in 0.5.0 |

## Failures on the way

- The first guard kept every destination with its name. A rotation of six names among six machines then left one vote for the
  whole window: `RestartWithExchangedNames` had 1,426 unanswered reads, against none. A name that leaves its machine to one that
  was polling another now releases its destinations. That joins nothing that was not separate before.
- The first exemption asked whether the *new* address had a vote. It missed a shift in which the last name moves to an unknown machine.
- Destinations first lasted 12 minutes, and a server lost its state at their expiry only in holdover. The window can also stall
  while replies arrive, so the state now ends whenever it has exchanges of the other vote, and the lifetime is the window's length.
- A redirect's failover toggled between two addresses at each retry, because the new target inherited the old one's silence.

## Costs and limits

- Names that all resolved to one wrong address, and leave it in turn, share a vote for the window after the last has left. A renumbered
  machine with several names gives the same lookups. If the corrections arrive in one round of lookups, the votes return at once.
- One machine under unrelated addresses has several votes until it gets a `group`. That includes a name that was never polled and is
  renumbered before the polled one, until the lookup of that one follows. `check-config` warns if a reverse name relates two entries.

## Closes

[renumbered-nts-target-votes-twice](bug-renumbered-nts-target-votes-twice.md), [nts-redirect-to-dual-stack](bug-nts-redirect-to-dual-stack.md),
[nts-redirect-uses-first-address](bug-nts-redirect-uses-first-address.md),
[wrong-redirect-lookup-outlasts-correction](bug-wrong-redirect-lookup-outlasts-correction.md),
[shared-reverse-name-removes-votes](bug-shared-reverse-name-removes-votes.md),
[corrected-reverse-name-keeps-duplicates](bug-corrected-reverse-name-keeps-duplicates.md),
[partial-lookup-separates-two-names](bug-partial-lookup-separates-two-names.md), [partial-lookup-ends-answers](bug-partial-lookup-ends-answers.md),
[two-withdrawn-records-leave-no-quorum](bug-two-withdrawn-records-leave-no-quorum.md), [route-flap-moves-pools](bug-route-flap-moves-pools.md),
[pool-member-inherits-suspicion](bug-pool-member-inherits-suspicion.md) and [rotating-pool-forgets-rate-limit](bug-rotating-pool-forgets-rate-limit.md).
What remains of [two-ipv4-addresses-vote-twice](bug-two-ipv4-addresses-vote-twice.md) is the limit above.

Two faults of NTS were fixed with it. A redirect's lookup shared the 5 s of key establishment, which one silent name server uses up;
it now has 35 s of its own. With `HOST:4460`, requests went to UDP port 4460; a response without a port now selects 123 there.
