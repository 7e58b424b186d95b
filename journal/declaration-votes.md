# Declarations are reviewed against the proved bound

## Problem

The review of suspect declarations intersected the limits of all servers that were not falsetickers, and took the result for true time. The tightest server alone decided it,
so [one liar got false declarations trusted](bug-one-liar-confirms-false-declarations.md), and [another got true ones disproved](bug-one-liar-disproves-true-declarations.md).

## Invariant

**A declaration is trusted again, or disproved by anything but its own path's round trips, only on the evidence of the proved bound.** Each end of that bound has f + 1 votes,
so it holds true time whatever the liars send.

| Option | Result |
| --- | --- |
| The proved bound (chosen) | It needs no second vote, and it has the shift margins, so liars in turns do not add up. |
| A new vote over the servers' current limits | The same ends without the margins and the previous bound. Not built. |
| With at most f ignored declarations, keep the test against the middle of the interval | Liars move that middle, and each false declaration that returns is one more liar. Removed, together with the limit of 200 us that it needed. |
| Count the path's own server among the f + 1 | Two liars and one false declaration would then confirm each other. |

A freeze that is longer than the round trips keeps the declarations, if f + 1 servers show it. Beside two liars, the first honest reply is already the contradiction, and `LiarSilenceTest` found that all declarations then stayed suspect.
Each server's first exchange after the contradiction now counts too (`LongFreezeBesideTwoLiarsIsNoEvidenceAgainstTheDeclarations`).

## Cost

A short freeze makes every declaration suspect. `DeclaredRouteTest` measures the time until they return, on paths of 400 us with 380 us declared:

| Near servers of six | 0.6.0 | Now |
| --- | --- | --- |
| Three | Under a minute | Under a minute |
| Two | Under a minute | Until the operator changes the values. The bound is about 420 us in place of 40 us. |

No rule does better with two: a freeze of 200 us has the packets of a reroute of the four declared paths beside two near servers that start to lie by 200 us.
For the same reason, a reroute beside two near servers leaves the declarations suspect, where 0.6.0 disproved them. The contradiction is still reported.

A liar's own declaration returns after its lie as before, if the other trusted paths have at most 20 us more slack.
