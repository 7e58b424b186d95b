#include "apps/curlewctl/advice/path_description.h"

#include <algorithm>
#include <set>
#include <utility>

#include "ntp/relay_identity.h"

namespace curlew {

Duration PathDescription::get_undeclared_delay() const {
  const Duration round_trip = min_round_trip.value_or(Duration::zero());
  const Duration declared = min_delays.forward + min_delays.reverse;
  return (declared <= round_trip ? round_trip - declared : round_trip) / 2;
}

std::optional<Duration> get_half_width(const SourceDiagnostics& source) {
  if (!source.earliest || !source.latest) {
    return std::nullopt;
  }
  return (*source.latest - *source.earliest) / 2;
}

std::vector<PathDescription> describe_paths(const HostStatus& status) {
  std::vector<PathDescription> paths;
  paths.reserve(status.servers.size());
  for (const ServerStatus& server : status.servers) {
    const SourceDiagnostics& source = server.diagnostics;
    const bool is_voting =
        server.verdict == ServerVerdict::kAccepted || server.verdict == ServerVerdict::kOutlier;
    paths.push_back(
        {.name = server.name,
         .min_round_trip = is_voting ? source.min_round_trip : std::nullopt,
         .root_distance = server.root_distance,
         .min_delays = server.is_declaration_ignored() ? MinDelays{} : server.min_delays,
         .vote_index = server.vote_index,
         .half_width = is_voting ? get_half_width(source) : std::nullopt,
         .forward_queueing = source.forward_queueing,
         .reverse_queueing = source.reverse_queueing,
         .route_increase = source.route_increase,
         .is_relay = decode_relay_identity(server.stratum, server.reference_id).has_value()});
  }
  return paths;
}

void remove_repeated_votes(std::vector<PathDescription>& paths) {
  std::set<std::size_t> vote_indexes;
  for (PathDescription& path : std::exchange(paths, {})) {
    if (!path.vote_index || vote_indexes.insert(*path.vote_index).second) {
      paths.push_back(std::move(path));
    }
  }
}

std::optional<PathDescription> find_deciding_path(std::vector<PathDescription> paths,
                                                  std::size_t tolerated_liar_count) {
  std::erase_if(paths, [](const auto& path) { return !path.half_width || !path.min_round_trip; });
  std::ranges::stable_sort(paths, {}, &PathDescription::half_width);
  remove_repeated_votes(paths);
  if (paths.size() <= tolerated_liar_count) {
    return std::nullopt;
  }
  return paths[tolerated_liar_count];
}

}  // namespace curlew
