// The members of Host that apply changes of the settings and of the servers' identities.

#include <algorithm>
#include <utility>

#include "estimator/bound/bound_window.h"
#include "host/host_state.h"

namespace curlew {

HostSettings Host::State::complete_settings(HostSettings host_settings) {
  for (ServerSettings& server : host_settings.servers) {
    if (server.kind != SourceKind::kNtp) {
      server.healthy_state = make_ptp_healthy_state(server.kind, server.max_error);
    }
    server.terms = derive_exchange_terms(host_settings, server);
  }
  return host_settings;
}

StateIndexes Host::State::assign_servers() {
  return identities.assign_servers(settings.make_identities(), settings.tolerated_liars);
}

BoundAssumptions Host::State::make_assumptions(const HostSettings& settings,
                                               const ServerSet& servers,
                                               const ServerIdentities& identities) {
  return {servers.save_servers(identities.get_servers()), identities.get_votes().liar_count,
          settings.envelope, settings.route_floors};
}

void Host::State::change_identity(const auto& change) {
  const BoundAssumptions previous = get_assumptions();
  const StateIndexes state_indexes = change();
  if (previous.needs_reconfiguration(identities, state_indexes)) {
    timekeeper.reconfigure(settings, identities.get_votes(), state_indexes);
  }
  apply_identities();
  update_duplicate_alarm();
  if (check_assumptions(previous, previous, state_indexes)) {
    poll_scheduler.start_burst(timekeeper.get_counter_time());
  }
}

void Host::State::expire_destinations(CounterTime now) {
  Duration poll_interval{};
  for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
    poll_interval = std::max(poll_interval, get_poll_interval(index));
  }
  const Duration window = compute_window_length(settings.envelope, poll_interval);
  if (identities.has_expired_destination(now, window)) {
    change_identity([&] { return identities.expire_destinations(now, window); });
  }
}

void Host::State::update_duplicate_alarm() {
  if (const std::string overlap = identities.describe_overlap(); overlap.empty()) {
    alarms.clear_alarm(AlarmKind::kDuplicateServer);
  } else {
    alarms.raise_alarm(AlarmKind::kDuplicateServer, overlap);
  }
}

void Host::State::apply_identities() {
  servers.set_identities(identities.get_servers());
  restore_declarations();
}

bool Host::State::check_assumptions(const std::optional<BoundAssumptions>& of_bound,
                                    const std::optional<BoundAssumptions>& of_page,
                                    const StateIndexes& state_indexes) {
  const BoundAssumptions current = get_assumptions();
  const bool has_other_settings = of_bound && !of_bound->has_same_settings(current);
  const ServerMask invalidated_servers =
      of_bound ? find_invalidated_servers(of_bound->servers, current.servers, state_indexes)
               : ServerMask{};
  const bool has_lost_exchanges =
      of_bound && !has_other_settings &&
      (invalidated_servers.any() || !of_bound->keeps_all_exchanges(state_indexes));
  if (has_other_settings || has_lost_exchanges) {
    save_scheduler.request_early_save();
    timekeeper.apply_correction(settings, settings.envelope.exceeds(of_bound->envelope),
                                invalidated_servers,
                                of_bound->find_quorum_agreement(
                                    identities.get_votes(), state_indexes, invalidated_servers));
  }
  // An inherited segment may rest on a server from which this bound has no exchange.
  const bool is_page_outdated =
      has_lost_exchanges ||
      (of_page ? !of_page->has_same_settings(current) ||
                     (timekeeper.has_inherited_segment() && !of_page->has_same_machines(current))
               : timekeeper.has_page_interval());
  if (is_page_outdated) {
    timekeeper.start_withdrawal();
  }
  // The page has its deadline now, so a kill can leave only a record that is too cautious.
  record_settings();
  return is_page_outdated;
}

void Host::set_server_lookup(std::size_t server_index, const LookupResult& lookup,
                             CounterTicks now) {
  std::vector<LookupResult> lookups(get_server_identities().size());
  lookups[server_index] = lookup;
  set_server_lookups(lookups, now);
}

void Host::set_server_lookups(std::span<const LookupResult> lookups, CounterTicks now) {
  bool has_changed = false;
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    has_changed |= !lookups[index].addresses.empty() &&
                   lookups[index] != get_server_identities()[index].lookup;
  }
  if (has_changed) {
    state_->advance_counter(now);
    state_->change_identity([&] { return state_->identities.set_lookups(lookups); });
  }
}

void Host::select_next_address(std::size_t server_index, CounterTicks now) {
  state_->advance_counter(now);
  state_->change_identity([&] { return state_->identities.select_next_address(server_index); });
}

const std::vector<ServerIdentity>& Host::get_server_identities() const {
  return state_->identities.get_servers();
}

void Host::reconfigure(const HostSettings& settings, CounterTicks now) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  const BoundAssumptions previous = state.get_assumptions();
  const HostSettings previous_settings =
      std::exchange(state.settings, State::complete_settings(settings));
  const bool has_new_server = state.servers.reconfigure(state.settings, previous.servers);
  const StateIndexes state_indexes = state.assign_servers();
  const bool is_estimator_changed =
      previous.needs_reconfiguration(state.identities, state_indexes) ||
      settings.envelope != previous_settings.envelope ||
      settings.route_floors != previous_settings.route_floors;
  state.timekeeper.set_relay(settings.is_relay);
  if (is_estimator_changed) {
    state.timekeeper.reconfigure(state.settings, state.identities.get_votes(), state_indexes);
  }
  state.apply_identities();
  state.update_duplicate_alarm();
  state.check_assumptions(previous, previous, state_indexes);
  if (!is_estimator_changed && !has_new_server &&
      settings.poll_interval == previous_settings.poll_interval &&
      state.get_assumptions().servers == previous.servers) {
    return;
  }
  state.next_review = counter_time + State::kFirstReviewDelay;
  state.poll_scheduler = {settings.servers.size(), settings.poll_interval, settings.seed,
                          counter_time};
  state.record_distrust();
  state.save_changed_settings();
}

}  // namespace curlew
