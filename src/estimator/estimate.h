#pragma once

#include "common/units.h"

namespace curlew {

/// Worst-case limits on true time and on the counter's rate at `counter`. For a later counter
/// value, the time limits advance at the rate limits, which move apart by
/// `rate_change_limit_ppb_per_s` on each side.
struct Bound {
  CounterTime counter;
  UnixTime earliest;
  UnixTime latest;
  Rate min_rate;
  Rate max_rate;
  double rate_change_limit_ppb_per_s = 0;
  /// Answers after this counter value have no fresh quorum: their status is holdover.
  CounterTime fresh_until;
  /// The limits rest on the path assumption, because an end is carried on the local clock.
  bool route_compensated = false;
};

/// The most likely time and rate at `bound.counter`. Both lie inside `bound`.
struct Estimate {
  UnixTime time;
  Rate rate;
  Bound bound;
  /// The bound that causality proves. It differs from `bound` only if that is route_compensated.
  Bound proved_bound = bound;
};

}  // namespace curlew
