#include "host/bound_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <string_view>
#include <vector>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The part of the target for a server's path and error. The rest is drift between exchanges.
constexpr Duration kMaxServerTerm = 42us;
/// The smallest slack that an operator can declare is about 6% of a path's delay.
constexpr std::int64_t kDeclarationSlackDivisor = 16;
/// The error of a server with a hardware reference.
constexpr Duration kAchievableServerError = 2us;

struct PathTerms {
  std::string_view name;
  Duration delay{};
  Duration delay_if_declared{};
  Duration error{};

  [[nodiscard]] Duration get_total() const { return delay + error; }
  [[nodiscard]] Duration get_limited_error() const {
    return std::min(error, kAchievableServerError);
  }
};

/// Returns the terms of the measured paths that settings can bring within the target, best first.
std::vector<PathTerms> find_usable_paths(std::span<const PathSummary> paths) {
  std::vector<PathTerms> usable_paths;
  for (const PathSummary& path : paths) {
    if (!path.min_round_trip) {
      continue;
    }
    const Duration declared = path.min_delays.forward + path.min_delays.reverse;
    const Duration round_trip = *path.min_round_trip;
    const Duration delay = (declared <= round_trip ? round_trip - declared : round_trip) / 2;
    const PathTerms terms{
        path.name, delay, std::min(delay, round_trip / 2 / kDeclarationSlackDivisor),
        std::min(path.root_distance.value_or(0us), path.max_error.value_or(Duration::max()))};
    if (terms.delay_if_declared + terms.get_limited_error() <= kMaxServerTerm) {
      usable_paths.push_back(terms);
    }
  }
  std::ranges::stable_sort(usable_paths, {}, &PathTerms::get_total);
  return usable_paths;
}

std::string advise_on_settings(std::span<const PathTerms> paths) {
  std::vector<std::string_view> undeclared_names;
  std::vector<std::string_view> imprecise_names;
  for (const PathTerms& path : paths) {
    if (path.get_total() <= kMaxServerTerm) {
      continue;
    }
    const bool needs_max_error = path.delay_if_declared + path.error > kMaxServerTerm;
    if (needs_max_error) {
      imprecise_names.push_back(path.name);
    }
    if (!needs_max_error || path.delay + path.get_limited_error() > kMaxServerTerm) {
      undeclared_names.push_back(path.name);
    }
  }
  std::ranges::sort(undeclared_names);
  std::ranges::sort(imprecise_names);
  std::vector<std::string> steps;
  if (!undeclared_names.empty()) {
    steps.push_back(fmt::format("declare min_delay for {} (see curlewctl survey)",
                                fmt::join(undeclared_names, ", ")));
  }
  if (!imprecise_names.empty()) {
    steps.push_back(fmt::format("set max_error or lower the root distance for {}",
                                fmt::join(imprecise_names, ", ")));
  }
  return fmt::to_string(fmt::join(steps, " and "));
}

}  // namespace

std::string advise_on_bound(std::span<const PathSummary> paths, std::size_t tolerated_liar_count) {
  const std::size_t quorum = tolerated_liar_count + 1;
  if (std::ranges::none_of(
          paths, [](const PathSummary& path) { return path.min_round_trip.has_value(); })) {
    const std::size_t declared_count =
        paths.size() - std::ranges::count(paths, MinDelays{}, &PathSummary::min_delays);
    return declared_count >= quorum
               ? ""
               : fmt::format(
                     "a 50 us bound needs {} of the servers to have a min_delay or a round trip "
                     "under {} us (see curlewctl survey)",
                     quorum, 2 * (kMaxServerTerm - kAchievableServerError) / 1us);
  }
  const std::vector<PathTerms> usable_paths = find_usable_paths(paths);
  const std::size_t sufficient_count = std::ranges::count_if(
      usable_paths, [](const PathTerms& path) { return path.get_total() <= kMaxServerTerm; });
  if (sufficient_count >= quorum) {
    return "";
  }
  std::vector<std::string> options;
  if (usable_paths.size() >= quorum) {
    options.push_back(advise_on_settings(std::span(usable_paths).first(quorum)));
  }
  const std::size_t missing_count = quorum - sufficient_count;
  options.push_back(fmt::format("add {} nearby server{} with tolerated_liars = {}", missing_count,
                                missing_count == 1 ? "" : "s", tolerated_liar_count));
  if (sufficient_count != 0) {
    options.push_back(
        fmt::format("accept fewer faults with tolerated_liars = {}", sufficient_count - 1));
  }
  return fmt::to_string(fmt::join(options, ", or "));
}

std::string advise_on_status(const HostStatus& status) {
  if (status.limit != ServiceLimit::kDistantQuorum && status.limit != ServiceLimit::kBoundTooWide &&
      status.limit != ServiceLimit::kRootDistance) {
    return "";
  }
  std::vector<PathSummary> paths;
  paths.reserve(status.servers.size());
  for (const ServerStatus& server : status.servers) {
    const bool is_voting =
        server.verdict == ServerVerdict::kAccepted || server.verdict == ServerVerdict::kOutlier;
    paths.push_back(
        {.name = server.name,
         .min_round_trip = is_voting ? server.diagnostics.min_round_trip : std::nullopt,
         .root_distance = server.root_distance,
         .min_delays = server.is_declaration_ignored() ? MinDelays{} : server.min_delays});
  }
  const std::string advice = advise_on_bound(paths, status.tolerated_liar_count);
  return advice.empty() ? "the settings suffice: wait for the rate to be learned, or reduce "
                          "queueing, for example with dscp"
                        : advice;
}

}  // namespace curlew
