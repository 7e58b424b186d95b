# Four request rates miss the limits that their tests first had (open)

- **Found by** a model's review of changed tests. Earlier releases had moved these limits to follow the code.
- **Cause.** The [rate controller](poll-rate.md) replaced a choice between one and eight requests a second. No answer is wrong, and
  the rates are those of [the manual](../docs/reference/polling.md#poll-rate).

| Workload | First limit, in requests a second | Measured | Reason |
| --- | --- | --- | --- |
| A quiet fleet | At most 1.05 | Above 1.05, and under 1.15 | Trial pairs, and extra polls after two queued samples |
| `storm` with 8 hosts | At most 1.1 | 1.115 | The same, and faster polls in its queues |
| The first 6 s of a new route | Over 4 | 2.5 | The limit rises by one request every 2 s, which protects the servers |
| A server that can answer 5.9 requests a second | Under 1.03 | 2.7 | The host halves its limit, and no longer returns to one request a second |

No fix was tried, because each would trade the width of the bound against the servers' load. With `min_poll_interval = "1s"`, the first two
workloads keep their first limits.

**Expected failures.** `ScoresQuietFleet`, `test_scaled_storm_adds_at_most_a_tenth_to_the_request_rate`,
`MeasuresANewRouteWithinSixSeconds` and `SettlesBelowACapacityOfSixRequestsASecond`. A passing check limits each rate as well.
