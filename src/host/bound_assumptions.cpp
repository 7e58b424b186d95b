#include "host/bound_assumptions.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

namespace curlew {
namespace {

/// Calibrations before version 6 have `max_error` without a healthy state.
bool implies_declarations(const SavedServer& current, const SavedServer& previous) {
  return get_used_delays(current).forward >= get_used_delays(previous).forward &&
         get_used_delays(current).reverse >= get_used_delays(previous).reverse &&
         current.max_error.value_or(Duration::max()) <=
             previous.max_error.value_or(Duration::max()) &&
         (!previous.max_error || previous.healthy_state == HealthyState{} ||
          current.healthy_state == previous.healthy_state);
}

}  // namespace

MinDelays get_used_delays(const SavedServer& server) {
  return server.declaration_state == DeclarationState::kTrusted ? server.min_delays : MinDelays{};
}

bool BoundAssumptions::is_implied_by(const BoundAssumptions& current,
                                     const StateIndexes& state_indexes) const {
  // By current vote index: the earlier vote that it continues.
  std::array<std::optional<std::uint8_t>, kMaxServerCount> previous_votes;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const ServerIdentity& previous = servers[index].identity;
    if (previous.path_address.empty()) {
      continue;
    }
    const auto match = std::ranges::find(state_indexes, index);
    if (match == state_indexes.end()) {
      return false;
    }
    const SavedServer& successor = current.servers[match - state_indexes.begin()];
    if (!implies_declarations(successor, servers[index]) ||
        std::exchange(previous_votes[successor.identity.vote_index], previous.vote_index)
                .value_or(previous.vote_index) != previous.vote_index) {
      return false;
    }
  }
  return current.tolerated_liar_count <= tolerated_liar_count &&
         !current.envelope.exceeds(envelope);
}

bool BoundAssumptions::needs_reconfiguration(const ServerIdentities& identities,
                                             const StateIndexes& state_indexes) const {
  const VoteTable& votes = identities.get_votes();
  if (state_indexes.size() != servers.size() || votes.liar_count != tolerated_liar_count) {
    return true;
  }
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const ServerIdentity& previous = servers[index].identity;
    if (previous.vote_index != votes.vote_indexes[index] ||
        state_indexes[index] !=
            (previous.path_address.empty() ? std::nullopt : std::optional{index})) {
      return true;
    }
  }
  return false;
}

}  // namespace curlew
