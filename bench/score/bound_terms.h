#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "bench/score/tally.h"
#include "common/units.h"

namespace curlew {

struct BoundTermDescription {
  /// The JSON key, and part of the name of a stored metric.
  std::string_view name;
  std::string_view label;
  std::string_view definition;
};

inline constexpr auto kBoundTermDescriptions = std::to_array<BoundTermDescription>({
    {"path_delay", "path delay",
     "Half of the deciding server's lowest round trip, with the host's latency, less the declared "
     "delay."},
    {"queueing", "queueing", "How much longer than that the deciding exchanges took."},
    {"server_error", "server error", "The error that the deciding server advertises."},
    {"drift", "drift", "How far the counter may have drifted since the deciding exchanges."},
    {"margins", "margins",
     "The rest: the served time's distance from the middle of its interval, and the margins for "
     "shifted timestamps."},
});
inline constexpr std::size_t kBoundTermCount = kBoundTermDescriptions.size();

/// Both are in the order of kBoundTermDescriptions. The terms of an answer add up to its bound.
using AnswerBoundTerms = std::array<Duration, kBoundTermCount>;
using MeanBoundTerms = std::array<double, kBoundTermCount>;

/// Adds one sampled answer to the sum metrics of `tally`.
void record_bound_terms(const AnswerBoundTerms& terms, Tally& tally);

/// Removes those sums from `metrics`, and returns their means in microseconds, or std::nullopt if
/// no answer was sampled.
[[nodiscard]] std::optional<MeanBoundTerms> extract_bound_terms(
    std::map<std::string, std::int64_t>& metrics);

}  // namespace curlew
