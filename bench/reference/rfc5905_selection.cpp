#include "bench/reference/rfc5905_selection.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace curlew::reference {
namespace {

// NMIN of RFC 5905.
constexpr std::size_t kMinSurvivorCount = 3;

Selection to_interval(const Candidate& candidate) {
  return {candidate.offset_ns, candidate.offset_ns - candidate.root_distance_ns,
          candidate.offset_ns + candidate.root_distance_ns};
}

bool excludes_offset(const Selection& interval, double offset_ns) {
  return offset_ns < interval.min_offset_ns || offset_ns > interval.max_offset_ns;
}

/// Returns the hull of the points that at most `falseticker_count` candidates exclude.
Selection intersect_intervals(const std::vector<Candidate>& candidates,
                              std::ptrdiff_t falseticker_count) {
  constexpr double kUnbounded = std::numeric_limits<double>::infinity();
  Selection hull{.min_offset_ns = kUnbounded, .max_offset_ns = -kUnbounded};
  for (const Candidate& candidate : candidates) {
    const Selection interval = to_interval(candidate);
    for (const double endpoint : {interval.min_offset_ns, interval.max_offset_ns}) {
      const auto excludes_endpoint = [&](const Candidate& other) {
        return excludes_offset(to_interval(other), endpoint);
      };
      if (std::ranges::count_if(candidates, excludes_endpoint) <= falseticker_count) {
        hull.min_offset_ns = std::min(hull.min_offset_ns, endpoint);
        hull.max_offset_ns = std::max(hull.max_offset_ns, endpoint);
      }
    }
  }
  return hull;
}

void remove_outliers(std::vector<Candidate>& survivors) {
  const auto compute_selection_jitter = [&](const Candidate& candidate) {
    double square_sum = 0;
    for (const Candidate& other : survivors) {
      square_sum += std::pow(other.offset_ns - candidate.offset_ns, 2);
    }
    return std::sqrt(square_sum / static_cast<double>(survivors.size() - 1));
  };
  while (survivors.size() > kMinSurvivorCount) {
    const auto outlier = std::ranges::max_element(survivors, {}, compute_selection_jitter);
    if (compute_selection_jitter(*outlier) <
        std::ranges::min(survivors, {}, &Candidate::jitter_ns).jitter_ns) {
      return;
    }
    survivors.erase(outlier);
  }
}

double combine_offsets(const std::vector<Candidate>& survivors) {
  double weighted_sum = 0;
  double total_weight = 0;
  for (const Candidate& survivor : survivors) {
    weighted_sum += survivor.offset_ns / survivor.root_distance_ns;
    total_weight += 1 / survivor.root_distance_ns;
  }
  return weighted_sum / total_weight;
}

}  // namespace

std::optional<Selection> select_and_combine(std::vector<Candidate> candidates) {
  for (std::ptrdiff_t falseticker_count = 0; 2 * falseticker_count < std::ssize(candidates);
       ++falseticker_count) {
    Selection selection = intersect_intervals(candidates, falseticker_count);
    const auto has_midpoint_outside = [&](const Candidate& candidate) {
      return excludes_offset(selection, candidate.offset_ns);
    };
    if (selection.min_offset_ns < selection.max_offset_ns &&
        std::ranges::count_if(candidates, has_midpoint_outside) <= falseticker_count) {
      std::erase_if(candidates, has_midpoint_outside);
      remove_outliers(candidates);
      selection.offset_ns = combine_offsets(candidates);
      return selection;
    }
  }
  return std::nullopt;
}

}  // namespace curlew::reference
