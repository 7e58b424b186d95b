# Answers with `route_floors` and declarations miss true time in one fabric trace (open)

- **Found by** the independent search, in one of 5,000 new seeds: `scripts/search-bound.sh --route-floors search --fabric --seed 4011325 --count 1`.
- **Shows as** 268 answers in 24 s that miss true time by up to 29 us, in the declared trace.
- **The cause is not diagnosed, no fix was attempted, and no test exists yet,** for lack of time.
