#include "host/bound_assumptions.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <optional>
#include <utility>

#include "estimator/bound/fault_model.h"
#include "host/identity/dual_stack_members.h"
#include "host/identity/server_addresses.h"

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
             previous.max_error.value_or(Duration::max());
}

/// Returns the index of the server that stands for the path of `previous`, if any.
std::optional<std::size_t> find_successor(const ServerIdentity& previous,
                                          std::span<const SavedServer> servers) {
  const auto get_rank = [&previous](const SavedServer& candidate) {
    const ServerIdentity& server = candidate.identity;
    const bool is_same_machine = server.has_machine_address(previous.path_address);
    const bool is_same_name = server.configured_address == previous.configured_address;
    // The machine of any other duplicate keeps its vote through the entry that polls it.
    const bool is_representative = !server.is_duplicate || server.has_conflicting_aliases;
    // Another pool name that only lists the address polls a different machine.
    return std::array{server.source_address == previous.source_address &&
                          server.lookup.has_address(previous.path_address) &&
                          (is_same_machine || is_same_name),
                      server.path_address == previous.path_address, is_same_machine,
                      is_representative, is_same_name};
  };
  const auto best = std::ranges::max_element(servers, {}, get_rank);
  if (!get_rank(*best).front()) {
    return std::nullopt;
  }
  return best - servers.begin();
}

/// Returns whether NTS redirected `previous` to a pool member that `successor` no longer polls.
bool has_left_member(const ServerIdentity& successor, const ServerIdentity& previous) {
  const Addresses& targets = previous.lookup.possible_aliases;
  return successor.is_pool_name && !targets.empty() &&
         find_common_address(targets, get_related_addresses(successor)).empty();
}

/// By current vote index: the earlier vote that it continues.
using PreviousVotes = std::array<std::optional<std::uint8_t>, kMaxServerCount>;

/// Records that `current` continues the vote of `previous`. Returns false if it continues another.
bool record_previous_vote(PreviousVotes& votes, const ServerIdentity& current,
                          const ServerIdentity& previous) {
  return std::exchange(votes[current.vote_index], previous.vote_index)
             .value_or(previous.vote_index) == previous.vote_index;
}

/// Returns whether `previous` is a pool name whose path none of `current` has.
bool has_lost_pool_path(const ServerIdentity& previous, std::span<const ServerIdentity> current) {
  // Calibrations do not store `is_pool_name`.
  const auto is_same_pool = [&previous](const ServerIdentity& server) {
    return server.is_pool_name && server.configured_address == previous.configured_address;
  };
  return !previous.path_address.empty() &&
         (previous.is_pool_name || std::ranges::any_of(current, is_same_pool)) &&
         std::ranges::count(current, previous.path_address, &ServerIdentity::path_address) == 0;
}

/// Returns whether a pool name has stopped polling a member that may be the machine of another
/// earlier vote. It then moves or becomes a duplicate, so the two votes never merge.
bool has_member_with_two_votes(std::span<const SavedServer> previous_servers,
                               std::span<const SavedServer> current_servers,
                               PreviousVotes previous_votes) {
  std::vector<ServerIdentity> current;
  std::ranges::transform(current_servers, std::back_inserter(current), &SavedServer::identity);
  const DualStackMembers members(current);
  for (const SavedServer& previous : previous_servers) {
    const ServerIdentity& pool = previous.identity;
    if (!has_lost_pool_path(pool, current)) {
      continue;
    }
    const auto may_be_same_member = [&](const ServerIdentity& other) {
      return !other.path_address.empty() && other.vote_index != pool.vote_index &&
             members.may_be_machine_of(pool.path_address, other);
    };
    if (std::ranges::any_of(previous_servers, may_be_same_member, &SavedServer::identity)) {
      return true;
    }
    for (const ServerIdentity& server : current) {
      // Another pool name that moves to the member has voted for a different machine.
      const Addresses addresses = server.is_pool_name
                                      ? join_addresses(server.lookup.other_family_aliases,
                                                       {server.lookup.alias.value_or("")})
                                      : get_related_addresses(server);
      if (contains_address(addresses, pool.path_address) &&
          !record_previous_vote(previous_votes, server, pool)) {
        return true;
      }
    }
  }
  return false;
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
    if (!index || has_left_member(current.servers[*index].identity, previous.identity)) {
      withdrawn_votes.set(previous_vote);
      continue;
    }
    const SavedServer& successor = current.servers[*index];
    if (successor.identity.has_conflicting_aliases) {
      // It may be the machine of another vote, although it does not join that vote.
      return {kMaxServerCount};
    }
    if (successor.identity.is_duplicate) {
      withdrawn_votes.set(previous_vote);
    } else if (!implies_declarations(successor, previous)) {
      withdrawn_votes.set(previous_vote);
      corrected_servers.set(*index);
    }
    if (!record_previous_vote(previous_votes, successor.identity, previous.identity)) {
      return {kMaxServerCount};
    }
  }
  if (has_member_with_two_votes(servers, current.servers, previous_votes)) {
    return {kMaxServerCount};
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
