#pragma once

#include <optional>
#include <vector>

namespace curlew::reference {

/// The output of one server's clock filter.
struct Candidate {
  double offset_ns = 0;
  /// Positive.
  double root_distance_ns = 0;
  double jitter_ns = 0;
};

struct Selection {
  double offset_ns = 0;
  /// The intersection interval.
  double min_offset_ns = 0;
  double max_offset_ns = 0;
};

/// Runs the selection, cluster and combine algorithms of RFC 5905, section 11.2. Returns
/// std::nullopt if no majority agrees.
[[nodiscard]] std::optional<Selection> select_and_combine(std::vector<Candidate> candidates);

}  // namespace curlew::reference
