#include "apps/curlewctl/advice/bound_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string_view>

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// The part of the target for a server's path and error. The rest is drift between exchanges.
constexpr Duration kMaxServerTerm = 42us;
/// The error of a server with a hardware reference.
constexpr Duration kAchievableServerError = 2us;
/// That of a relay with a priority class, NIC timestamps and declarations.
constexpr Duration kAchievableRelayError = 25us;

Duration get_server_error(const PathDescription& path) {
  const Duration root_distance = path.root_distance.value_or(0us);
  return path.is_relay ? root_distance
                       : std::min(root_distance, path.max_error.value_or(Duration::max()));
}

Duration get_achievable_error(const PathDescription& path) {
  return std::min(get_server_error(path),
                  path.is_relay ? kAchievableRelayError : kAchievableServerError);
}

/// Returns the one-way delay that stays in the bound once the path is declared.
Duration get_achievable_delay(const PathDescription& path) {
  return path.is_declared() ? path.get_undeclared_delay()
                            : path.get_undeclared_delay() / kDeclarationSlackDivisor;
}

Duration get_server_term(const PathDescription& path) {
  return path.get_undeclared_delay() + get_server_error(path);
}

bool is_sufficient(const PathDescription& path) { return get_server_term(path) <= kMaxServerTerm; }

std::string advise_on_settings(std::span<const PathDescription> paths) {
  std::vector<std::string_view> undeclared_names;
  std::vector<std::string_view> imprecise_names;
  std::vector<std::string_view> relay_names;
  for (const PathDescription& path : paths) {
    if (is_sufficient(path)) {
      continue;
    }
    const bool needs_max_error =
        get_achievable_delay(path) + get_server_error(path) > kMaxServerTerm;
    if (needs_max_error) {
      (path.is_relay ? relay_names : imprecise_names).push_back(path.name);
    }
    if (!needs_max_error ||
        path.get_undeclared_delay() + get_achievable_error(path) > kMaxServerTerm) {
      undeclared_names.push_back(path.name);
    }
  }
  std::ranges::sort(undeclared_names);
  std::ranges::sort(imprecise_names);
  std::ranges::sort(relay_names);
  std::vector<std::string> steps;
  if (!undeclared_names.empty()) {
    steps.push_back(fmt::format("declare min_delay for {} (see curlewctl survey)",
                                fmt::join(undeclared_names, ", ")));
  }
  if (!imprecise_names.empty()) {
    steps.push_back(fmt::format("set max_error or lower the root distance for {}",
                                fmt::join(imprecise_names, ", ")));
  }
  if (!relay_names.empty()) {
    steps.push_back(fmt::format("narrow the relay's own bound on {} (run curlewctl status there)",
                                fmt::join(relay_names, ", ")));
  }
  return fmt::to_string(fmt::join(steps, " and "));
}

std::string advise_without_measurements(std::vector<PathDescription> paths, std::size_t quorum) {
  std::erase_if(paths, [](const PathDescription& path) { return !path.is_declared(); });
  remove_repeated_votes(paths);
  if (paths.size() >= quorum) {
    return "";
  }
  return fmt::format(
      "a 50 us bound needs {} of the servers to have a min_delay or a round trip under {} us (see "
      "curlewctl survey)",
      quorum, 2 * (kMaxServerTerm - kAchievableServerError) / 1us);
}

}  // namespace

std::string advise_on_bound(std::vector<PathDescription> paths, std::size_t tolerated_liar_count) {
  const std::size_t quorum = tolerated_liar_count + 1;
  if (std::ranges::none_of(paths,
                           [](const auto& path) { return path.min_round_trip.has_value(); })) {
    return advise_without_measurements(std::move(paths), quorum);
  }
  // Keeps the best path of each vote that settings can bring within the target.
  std::erase_if(paths, [](const PathDescription& path) {
    return !path.min_round_trip ||
           get_achievable_delay(path) + get_achievable_error(path) > kMaxServerTerm;
  });
  std::ranges::stable_sort(paths, {}, get_server_term);
  remove_repeated_votes(paths);
  const std::size_t sufficient_count = std::ranges::count_if(paths, is_sufficient);
  if (sufficient_count >= quorum) {
    return "";
  }
  std::vector<std::string> options;
  if (paths.size() >= quorum) {
    options.push_back(advise_on_settings(std::span(paths).first(quorum)));
  }
  const std::size_t missing_count = quorum - sufficient_count;
  options.push_back(fmt::format("add {} nearby source{} ({}) with tolerated_liars = {}",
                                missing_count, missing_count == 1 ? "" : "s", kNearbySourceKinds,
                                tolerated_liar_count));
  if (sufficient_count != 0) {
    options.push_back(
        fmt::format("accept fewer faults with tolerated_liars = {}", sufficient_count - 1));
  }
  return fmt::to_string(fmt::join(options, ", or "));
}

}  // namespace curlew
