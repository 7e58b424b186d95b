#include "host/bound_assumptions.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <optional>
#include <utility>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

bool is_wider(const OscillatorEnvelope& current, const OscillatorEnvelope& previous) {
  return current.max_nominal_error > previous.max_nominal_error ||
         current.max_baseline_deviation > previous.max_baseline_deviation ||
         current.rate_change_limit_ppb_per_s > previous.rate_change_limit_ppb_per_s;
}

MinDelays get_used_delays(const SavedServer& server) {
  return server.declaration_state == DeclarationState::kTrusted ? server.min_delays : MinDelays{};
}

bool implies_declarations(const SavedServer& current, const SavedServer& previous) {
  return get_used_delays(current).forward >= get_used_delays(previous).forward &&
         get_used_delays(current).reverse >= get_used_delays(previous).reverse &&
         current.max_error.value_or(Duration::max()) <=
             previous.max_error.value_or(Duration::max()) &&
         (!previous.max_error || current.healthy_state == previous.healthy_state);
}

/// Returns the index of the server that stands for the path of `previous`, if any.
std::optional<std::size_t> find_successor(const ServerIdentity& previous,
                                          std::span<const SavedServer> servers) {
  const auto get_rank = [&previous](const SavedServer& candidate) {
    const ServerIdentity& server = candidate.identity;
    return std::array{server.source_address == previous.source_address &&
                          server.lookup.has_address(previous.path_address),
                      server.path_address == previous.path_address, !server.is_duplicate,
                      server.configured_address == previous.configured_address};
  };
  const auto best = std::ranges::max_element(servers, {}, get_rank);
  if (!get_rank(*best).front()) {
    return std::nullopt;
  }
  return best - servers.begin();
}

/// By current vote index: the earlier vote that it continues.
using PreviousVotes = std::array<std::optional<std::uint8_t>, kMaxServerCount>;

/// Records that `current` continues the vote of `previous`. Returns false if it continues another.
bool record_previous_vote(PreviousVotes& votes, const ServerIdentity& current,
                          const ServerIdentity& previous) {
  return std::exchange(votes[current.vote_index], previous.vote_index)
             .value_or(previous.vote_index) == previous.vote_index;
}

}  // namespace

Withdrawal BoundAssumptions::find_withdrawal(const BoundAssumptions& current) const {
  if (current.tolerated_liar_count > tolerated_liar_count || is_wider(current.envelope, envelope)) {
    return {kMaxServerCount};
  }
  ServerMask withdrawn_votes;
  ServerMask corrected_servers;
  PreviousVotes previous_votes;
  for (const SavedServer& previous : servers) {
    if (previous.identity.path_address.empty()) {
      continue;
    }
    const std::uint8_t previous_vote = previous.identity.vote_index;
    const auto index = find_successor(previous.identity, current.servers);
    if (!index) {
      withdrawn_votes.set(previous_vote);
      continue;
    }
    const SavedServer& successor = current.servers[*index];
    if (successor.identity.is_duplicate) {
      // It may be the machine of another vote, although it does not join that vote.
      return {kMaxServerCount};
    }
    if (!implies_declarations(successor, previous)) {
      withdrawn_votes.set(previous_vote);
      corrected_servers.set(*index);
    }
    if (!record_previous_vote(previous_votes, successor.identity, previous.identity)) {
      return {kMaxServerCount};
    }
  }
  return {withdrawn_votes.count(), corrected_servers};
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

std::size_t WithdrawalCounter::add_votes(std::size_t vote_count, CounterTime now) {
  if (vote_count_ == 0 || std::chrono::abs(now - start_time_) > kLiarWindow) {
    vote_count_ = 0;
    start_time_ = now;
  }
  return vote_count_ += vote_count;
}

}  // namespace curlew
