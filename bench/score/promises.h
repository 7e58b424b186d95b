#pragma once

#include <array>

#include "bench/score/score.h"
#include "bench/score/tally_data.h"

namespace curlew {

/// Counts the relays that were below 99.9% coverage inside their own fault model.
inline constexpr const char* kFailingRelayMetric = "relay_failure_count";

struct BrokenPromise {
  std::string_view name;
  /// Empty if only stamps broke it, or if the tally has version 1.
  accumulators::TimeRange times;
};

/// Returns those of the first four promises that one host broke.
[[nodiscard]] std::vector<BrokenPromise> list_broken_promises(const TallyData& data,
                                                              std::size_t host_index);

/// Decides the five promises by the rules of bench/docs/score.md.
[[nodiscard]] std::array<PromiseVerdict, 5> evaluate_promises(const TallyData& data,
                                                              const StorageSummary& storage);

}  // namespace curlew
