# A lie of more servers than are tolerated outlasted the liar window

**Partly open.** It needs more than f liars at once.

- **Found by** `search-bound.sh search --excess-lie`, which the test suite did not run. The carried interval was suspected, but proved answers were wrong too.
- **Showed as** proved answers up to 1.5 ms outside, 15 minutes after the lie had ended. Of 1,500 seeds from 3000000, eight had a wrong
  time or rate more than 182 s after it.
- **Cause.** A lie that ramps narrows the rate limits around a wrong rate. The limits on the oscillator's baseline were the intersection of all
  of those, so the error was permanent, and showed when the oscillator later moved toward the other end of its envelope.
- **Fix.** The baseline's limits widen by twice `max_baseline_deviation_ppm` in each liar window. That fixes four of the eight seeds.
- **Cost.** With the default envelope, the rate limits keep growing after 2.5 minutes without a tight proof, when the bound has passed 1 ms.
- **Test.** `excess-lie-tilts-baseline.json` and `excess-lie-narrows-rate.json` in `scenarios/regressions/search`. The suite now draws `--excess-lie` too.

In the other four, a detour or a queue hides one end, and the previous bound keeps advancing at the wrong rate for 30 to 200 s beyond the window, up to 2.5 ms
outside. With `route_floors = true`, a carried end that followed the lie stays wrong until the detour ends, because a slow lie of most servers looks like
drift, and its end like a route change.

A bound that depends only on the last 3 minutes would fix the proved case. It needs several bounds that start from nothing at staggered times, at several times
the cost of each exchange, and it shortens holdover. It was not built, for lack of time. The expected failures are
`test_lie_of_too_many_servers_ends_with_the_liar_window`.
