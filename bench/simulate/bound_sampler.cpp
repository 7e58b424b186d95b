#include "bench/simulate/bound_sampler.h"

#include <algorithm>
#include <numeric>

#include "apps/curlewctl/advice/bound_diagnosis.h"

namespace curlew {

std::optional<AnswerBoundTerms> split_answer_bound(const Reading& reading,
                                                   const HostStatus& status) {
  const std::vector<PathDescription> paths = describe_paths(status);
  const std::optional<PathDescription> path =
      find_deciding_path(paths, status.tolerated_liar_count);
  if (!path) {
    return std::nullopt;
  }
  using enum BoundCause;
  CauseSizes sizes = split_half_width(*path, paths);
  AnswerBoundTerms terms{sizes[kDistance] + sizes[kHostLatency] + sizes[kLongerRoute],
                         sizes[kForwardQueue] + sizes[kReverseQueue], sizes[kServerError],
                         sizes[kDrift]};
  // The vote takes each end from its own server, so the interval can be narrower than this path's.
  const Duration half_width{(reading.latest_ns - reading.earliest_ns) / 2};
  if (const Duration total = std::reduce(terms.begin(), terms.end()); total > half_width) {
    const double scale = to_nanoseconds(half_width) / to_nanoseconds(total);
    for (Duration& term : terms) {
      term = Duration{static_cast<std::int64_t>(scale * to_nanoseconds(term))};
    }
  }
  terms.back() = Duration(reading.get_bound_ns()) - std::reduce(terms.begin(), terms.end());
  return terms;
}

}  // namespace curlew
