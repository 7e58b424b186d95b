#include "bench/simulate/bound_sampler.h"

#include <algorithm>

#include "apps/curlewctl/advice/bound_diagnosis.h"

namespace curlew {

std::optional<AnswerBoundTerms> split_answer_bound(const Reading& reading,
                                                   const HostStatus& status) {
  const std::vector<PathDescription> paths = describe_paths(status);
  const std::optional<PathDescription> path =
      find_deciding_path(paths, status.tolerated_liar_count);
  if (!path || !status.bound_terms) {
    return std::nullopt;
  }
  // The estimator gives three terms. The diagnosis of the deciding path divides the first of them.
  const BoundTerms& terms = *status.bound_terms;
  using enum BoundCause;
  CauseSizes sizes = split_half_width(*path, paths);
  const Duration fixed_delay = sizes[kDistance] + sizes[kHostLatency] + sizes[kLongerRoute] +
                               sizes[kServerError] - path->root_distance.value_or(Duration::zero());
  const Duration shift_margin =
      std::ranges::find(status.servers, path->name, &ServerStatus::name)->diagnostics.shift_margin;

  const Duration half_width{(reading.latest_ns - reading.earliest_ns) / 2};
  Duration remainder = half_width;
  auto [path_part, server_error, drift] = take_bound_terms(remainder, terms);
  const Duration path_delay = take_part(path_part, fixed_delay);
  const Duration margins = take_part(path_part, shift_margin / 2) + remainder +
                           Duration(reading.get_bound_ns()) - half_width;
  return AnswerBoundTerms{path_delay, path_part, server_error, drift, margins};
}

}  // namespace curlew
