#include "host/bound_assumptions.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>

#include "ntp/secret_digest.h"

namespace curlew {
namespace {

/// Calibrations before version 6 have `max_error` without a healthy state, and those of releases
/// before 0.7.0 have no terms.
bool has_same_server_settings(const SavedServer& previous, const SavedServer& current) {
  return previous.identity.vote_index == current.identity.vote_index &&
         previous.identity.is_duplicate == current.identity.is_duplicate &&
         get_used_delays(previous) == get_used_delays(current) &&
         previous.max_error == current.max_error &&
         (previous.healthy_state == HealthyState{} ||
          previous.healthy_state == current.healthy_state) &&
         (!previous.terms || previous.terms == current.terms);
}

bool is_same_machine(const SavedServer& previous, const SavedServer& current) {
  const ServerIdentity& identity = previous.identity;
  return identity.configured_address == current.identity.configured_address &&
         identity.source_address == current.identity.source_address &&
         (identity.address.empty() || current.identity.lookup.has_address(identity.address));
}

std::vector<std::size_t> find_saved_votes(const std::vector<SavedServer>& servers) {
  std::vector<ServerIdentity> identities;
  std::ranges::transform(servers, std::back_inserter(identities), &SavedServer::identity);
  return find_configured_votes(identities);
}

}  // namespace

MinDelays get_used_delays(const SavedServer& server) {
  return server.declaration_state == DeclarationState::kTrusted ? server.min_delays : MinDelays{};
}

ExchangeTerms derive_exchange_terms(const HostSettings& settings, const ServerSettings& server) {
  ExchangeTerms terms = server.terms;
  if (settings.is_single_link) {
    terms.assumptions.push_back({"single_link"});
  }
  if (server.kind == SourceKind::kNtp) {
    if (const std::optional<SymmetricKey>& key = server.association.key) {
      terms.checks.push_back({"key " + format_digest(view_as_text(key->secret))});
    }
    if (settings.is_relay) {
      terms.checks.push_back({"relay"});
    }
    if (server.association.use_interleaved_mode) {
      terms.assumptions.push_back({"interleaved"});
    }
    return terms;
  }
  // A new field of PtpSettings must be named here, and most need a check.
  const auto& [domain, max_clock_class, log_sync_interval, uses_ptp4l, max_reference_age,
               max_master_offset] = server.ptp;
  terms.assumptions.push_back({std::string(get_name(server.kind))});
  terms.checks.push_back({std::string(get_name(server.kind))});
  if (uses_ptp4l) {
    terms.checks.push_back({fmt::format("domain {}", domain)});
    terms.checks.push_back({"max_clock_class", max_clock_class});
    terms.checks.push_back({"max_reference_age", max_reference_age.count()});
    terms.checks.push_back({"max_master_offset", max_master_offset.count()});
  }
  return terms;
}

std::optional<BoundAssumptions> BoundAssumptions::load_record(const Calibration& calibration) {
  if (!calibration.envelope) {
    return std::nullopt;
  }
  return BoundAssumptions{calibration.servers, calibration.tolerated_liar_count,
                          *calibration.envelope, calibration.route_floors};
}

void BoundAssumptions::store_record(Calibration& calibration) const {
  calibration.servers = servers;
  calibration.tolerated_liar_count = static_cast<std::uint8_t>(tolerated_liar_count);
  calibration.envelope = envelope;
  calibration.route_floors = route_floors;
}

bool BoundAssumptions::has_same_settings(const BoundAssumptions& current) const {
  return std::ranges::equal(servers, current.servers, has_same_server_settings) &&
         tolerated_liar_count == current.tolerated_liar_count && envelope == current.envelope &&
         (!route_floors || route_floors == current.route_floors);
}

bool BoundAssumptions::has_same_machines(const BoundAssumptions& current) const {
  return std::ranges::equal(servers, current.servers, is_same_machine);
}

bool BoundAssumptions::keeps_all_exchanges(const StateIndexes& state_indexes) const {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (!servers[index].identity.path_address.empty() &&
        (index >= state_indexes.size() || state_indexes[index] != index)) {
      return false;
    }
  }
  return true;
}

CounterTime BoundAssumptions::find_quorum_agreement(const VoteTable& votes,
                                                    const StateIndexes& state_indexes,
                                                    ServerMask invalidated_servers) const {
  std::array<CounterTime, kMaxServerCount> agreements_by_vote{};
  for (std::size_t index = 0; index < state_indexes.size(); ++index) {
    const std::optional<std::size_t> state_index = state_indexes[index];
    if (!state_index || invalidated_servers[index]) {
      continue;
    }
    const SavedServer& server = servers[*state_index];
    if (server.is_accepted && !server.identity.destinations.empty()) {
      CounterTime& agreement = agreements_by_vote[votes.vote_indexes[index]];
      agreement = std::max(agreement, server.identity.destinations.back().last_exchange);
    }
  }
  std::ranges::sort(agreements_by_vote, std::greater{});
  return agreements_by_vote[votes.liar_count];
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

ServerMask find_invalidated_servers(const std::vector<SavedServer>& previous,
                                    const std::vector<SavedServer>& current,
                                    const StateIndexes& state_indexes) {
  // Votes that only an overlap of addresses joined separate when its exchanges have expired.
  const std::vector<std::size_t> previous_votes = find_saved_votes(previous);
  ServerMask invalidated_servers;
  for (std::size_t index = 0; index < current.size(); ++index) {
    const std::optional<std::size_t> state_index = state_indexes[index];
    if (!state_index) {
      continue;
    }
    const SavedServer& source = previous[*state_index];
    const std::optional<ExchangeTerms>& terms = current[index].terms;
    bool is_valid = !source.terms || !terms || terms->admits_exchanges_of(*source.terms);
    for (std::size_t other = 0; is_valid && other < index; ++other) {
      const std::optional<std::size_t> other_state = state_indexes[other];
      is_valid = !other_state || invalidated_servers[other] ||
                 previous_votes[*other_state] != previous_votes[*state_index] ||
                 previous[*other_state].identity.vote_index != source.identity.vote_index ||
                 current[other].identity.vote_index == current[index].identity.vote_index;
    }
    invalidated_servers[index] = !is_valid;
  }
  return invalidated_servers;
}

}  // namespace curlew
