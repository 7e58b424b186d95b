#pragma once

#include <optional>

#include "estimator/bound/exchange_log.h"

namespace curlew {

struct CompactionSettings {
  /// Whatever precedes it is removed, and then a first half without exchanges.
  CounterTime min_start = CounterTime::min();
  /// Rounds are merged until they are this far apart. The spacing is smaller near the first and the
  /// last round, and grows from `max_span` after the start on.
  Duration spacing{};
  Duration max_span{};
  /// If it is set, a round keeps only each server's tightest exchanges under these limits.
  /// Otherwise it keeps each one that can be the tightest under some drift, so no server affects
  /// the choice for another.
  std::optional<DriftInterval> drift;
};

/// Returns a part of `log`, with merged rounds.
[[nodiscard]] ExchangeLog make_compact_log(const ExchangeLog& log,
                                           const CompactionSettings& settings);

}  // namespace curlew
