#include "apps/curlewctl/advice/bound_diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "apps/curlewctl/advice/bound_advice.h"

namespace curlew {
namespace {

constexpr auto kCauseNames =
    std::to_array<std::string_view>({"distance", "host_latency", "server_error", "longer_route",
                                     "forward_queue", "reverse_queue", "drift"});
static_assert(kCauseNames.size() == kBoundCauseCount);

/// One way. A network stack and a core's wake-up stay below it, so more is distance.
constexpr Duration kMaxHostLatency = std::chrono::microseconds{75};

/// Smaller queues are empty often enough for the lowest round trip to be that of the route.
constexpr Duration kMinStandingQueue = std::chrono::microseconds{300};

/// The members of a multipath route differ by less.
constexpr Duration kMinRerouteExcess = std::chrono::microseconds{300};

/// Returns the undeclared one-way delay that all paths had before their route changes.
Duration find_common_delay(std::span<const PathDescription> paths) {
  Duration delay = Duration::max();
  for (const PathDescription& path : paths) {
    if (path.min_round_trip) {
      delay = std::min(delay, path.get_undeclared_delay() - path.route_increase / 2);
    }
  }
  return delay;
}

/// Returns a path that would narrow the bound of `deciding_path` if it had its earlier route.
const PathDescription* find_rerouted_path(const PathDescription& deciding_path,
                                          std::span<const PathDescription> paths) {
  const auto get_earlier_width = [paths](const PathDescription& path) {
    return path.get_undeclared_delay() + path.root_distance.value_or(Duration::zero()) -
           compute_route_excess(path, paths) / 2;
  };
  const PathDescription* best_path = &deciding_path;
  for (const PathDescription& path : paths) {
    if (compute_route_excess(path, paths) >= kMinRerouteExcess &&
        path.half_width >= deciding_path.half_width &&
        get_earlier_width(path) <= get_earlier_width(*best_path)) {
      best_path = &path;
    }
  }
  return compute_route_excess(*best_path, paths) >= kMinRerouteExcess ? best_path : nullptr;
}

std::string format_microseconds(Duration duration) {
  return fmt::format("{:.0f}us", to_microseconds(duration));
}

/// Returns the description and the remedy.
std::pair<std::string, std::string> explain_cause(BoundCause cause, Duration size,
                                                  const PathDescription& path,
                                                  const std::string& settings_advice) {
  const std::string& name = path.name;
  switch (cause) {
    case BoundCause::kDistance:
      return {fmt::format("{} of the one-way delay to {} is undeclared", format_microseconds(size),
                          name),
              settings_advice.empty() ? fmt::format("add a nearby source ({})", kNearbySourceKinds)
                                      : settings_advice};
    case BoundCause::kHostLatency:
      return {fmt::format("every path, even the shortest, has {} each way that no survey can prove",
                          format_microseconds(size)),
              "set hardware_timestamps and single_link, keep the cores that receive packets out of "
              "deep idle "
              "states, or survey with --max-asymmetry"};
    case BoundCause::kServerError:
      return {
          fmt::format("{} may be wrong by {}", name,
                      format_microseconds(path.root_distance.value_or(size))),
          path.is_relay
              ? fmt::format("narrow the relay's own bound; run curlewctl status on {}", name)
              : fmt::format("improve the reference of {}, or state a smaller max_error if it is "
                            "better than that",
                            name)};
    case BoundCause::kLongerRoute:
      return {
          fmt::format("the round trip to {} is {} longer than {}", name,
                      format_microseconds(2 * size),
                      path.route_increase > size ? "before a route change" : "declared"),
          fmt::format("restore the route to {}, or run curlewctl survey if it is permanent", name)};
    case BoundCause::kForwardQueue:
      return {fmt::format("requests to {} wait {} in queues", name,
                          format_microseconds(path.forward_queueing)),
              "have the switches toward the servers serve the dscp of curlewd.toml first, or "
              "reduce the traffic in that direction"};
    case BoundCause::kReverseQueue:
      return {fmt::format("replies from {} wait {} in queues", name,
                          format_microseconds(path.reverse_queueing)),
              "have the switches toward this host serve the servers' DSCP first, or reduce the "
              "traffic in that direction"};
    case BoundCause::kDrift:
      break;
  }
  return {fmt::format("the counter may have drifted by {} since the best exchanges with {}",
                      format_microseconds(size), name),
          "wait a minute for the rate to be learned, or shorten poll_interval"};
}

}  // namespace

std::string_view get_name(BoundCause cause) {
  return kCauseNames.at(static_cast<std::size_t>(cause));
}

Duration take_part(Duration& remainder, Duration limit) {
  const Duration part = std::max(std::min(remainder, limit), Duration::zero());
  remainder -= part;
  return part;
}

BoundTerms take_bound_terms(Duration& half_width, const BoundTerms& terms) {
  BoundTerms parts;
  parts.root_distance = take_part(half_width, terms.root_distance);
  parts.rate_uncertainty = take_part(half_width, terms.rate_uncertainty);
  parts.path = take_part(half_width, terms.path);
  return parts;
}

CauseSizes split_half_width(const PathDescription& path, std::span<const PathDescription> paths) {
  using enum BoundCause;
  CauseSizes sizes;
  const Duration server_error = path.root_distance.value_or(Duration::zero());
  sizes[kServerError] = server_error;

  const Duration queueing = path.forward_queueing + path.reverse_queueing;
  Duration delay = path.get_undeclared_delay();
  // Behind a deep queue, even the lowest round trip has waited. A longer route adds no variation.
  const bool has_standing_queue = queueing >= std::max(delay / 2, kMinStandingQueue);
  if (has_standing_queue) {
    delay = Duration::zero();
  }
  Duration variable_part = path.half_width.value_or(Duration::zero()) - delay - server_error;

  sizes[kLongerRoute] = take_part(delay, path.route_increase / 2);
  if (const Duration common_delay = find_common_delay(paths); common_delay <= kMaxHostLatency) {
    sizes[kHostLatency] = take_part(delay, common_delay);
  }
  if (path.is_declared()) {
    // A survey leaves the errors of two servers undeclared, and its slack.
    sizes[kServerError] += take_part(delay, 2 * server_error);
    sizes[kDistance] += take_part(
        delay, (path.min_delays.forward + path.min_delays.reverse) / 2 / kDeclarationSlackDivisor);
  }
  sizes[path.is_declared() && !path.is_surveyed ? kLongerRoute : kDistance] += delay;

  // Queues also make good exchanges rare, so the drift since the last one counts toward them.
  sizes[path.forward_queueing >= path.reverse_queueing ? kForwardQueue : kReverseQueue] =
      take_part(variable_part, has_standing_queue ? variable_part : queueing / 2);
  sizes[kDrift] = std::max(variable_part, Duration::zero());
  return sizes;
}

std::optional<BoundDiagnosis> diagnose_bound(const std::vector<PathDescription>& paths,
                                             std::size_t tolerated_liar_count) {
  const std::optional<PathDescription> path = find_deciding_path(paths, tolerated_liar_count);
  if (!path) {
    return std::nullopt;
  }
  const auto sizes = split_half_width(*path, paths).sizes;
  const auto* const largest = std::ranges::max_element(sizes);
  const auto cause = static_cast<BoundCause>(largest - sizes.begin());
  // After a reroute, a more distant server decides the bound, but its distance is not the cause.
  if (const PathDescription* rerouted = find_rerouted_path(*path, paths);
      rerouted != nullptr && cause == BoundCause::kDistance) {
    const Duration excess = compute_route_excess(*rerouted, paths) / 2;
    auto [description, remedy] = explain_cause(BoundCause::kLongerRoute, excess, *rerouted, "");
    return BoundDiagnosis{BoundCause::kLongerRoute, rerouted->name, std::min(excess, *largest),
                          std::move(description), std::move(remedy)};
  }
  auto [description, remedy] =
      explain_cause(cause, *largest, *path, advise_on_bound(paths, tolerated_liar_count));
  return BoundDiagnosis{cause, path->name, *largest, std::move(description), std::move(remedy)};
}

Duration compute_route_excess(const PathDescription& path, std::span<const PathDescription> paths) {
  return path.min_round_trip ? 2 * split_half_width(path, paths)[BoundCause::kLongerRoute]
                             : Duration::zero();
}

}  // namespace curlew
