#include "host/bound_assumptions.h"

#include <algorithm>
#include <iterator>

namespace curlew {
namespace {

bool is_wider(const OscillatorEnvelope& current, const OscillatorEnvelope& previous) {
  return current.max_nominal_error > previous.max_nominal_error ||
         current.max_baseline_deviation > previous.max_baseline_deviation ||
         current.rate_change_limit_ppb_per_s > previous.rate_change_limit_ppb_per_s;
}

bool implies_declarations(const ServerSettings& current, const SavedServer& previous) {
  const MinDelays used =
      previous.declaration_state == DeclarationState::kTrusted ? previous.min_delays : MinDelays{};
  return current.min_delays.forward >= used.forward && current.min_delays.reverse >= used.reverse &&
         current.max_error.value_or(Duration::max()) <=
             previous.max_error.value_or(Duration::max());
}

}  // namespace

Withdrawal BoundAssumptions::find_withdrawal(const HostSettings& settings,
                                             std::span<const PathKey> paths) const {
  if (settings.get_liar_count() > tolerated_liar_count || is_wider(settings.envelope, envelope)) {
    return Withdrawal::kComplete;
  }
  std::vector<PathKey> keys;
  std::ranges::transform(servers, std::back_inserter(keys), &SavedServer::path);
  std::size_t withdrawn_count = keys.size() - std::ranges::count(keys, PathKey{});
  const StateIndexes indexes = PathRegistry(std::move(keys)).assign_paths(paths);
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    if (indexes[index] && implies_declarations(settings.servers[index], servers[*indexes[index]])) {
      --withdrawn_count;
    }
  }
  if (withdrawn_count == 0) {
    return Withdrawal::kNone;
  }
  return withdrawn_count > tolerated_liar_count ? Withdrawal::kComplete : Withdrawal::kPartial;
}

}  // namespace curlew
