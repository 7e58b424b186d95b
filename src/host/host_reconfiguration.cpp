// The members of Host that apply changes of the settings and of the servers' identities.

#include <algorithm>
#include <iterator>

#include "host/host_state.h"

namespace curlew {

StateIndexes Host::State::assign_servers() {
  std::vector<ServerIdentity> configured_servers;
  std::ranges::transform(settings.servers, std::back_inserter(configured_servers),
                         &ServerSettings::make_identity);
  return identities.assign_servers(std::move(configured_servers), settings.tolerated_liars);
}

void Host::State::confirm_path(std::size_t server_index) {
  const bool has_other_path = !identities.get_servers()[server_index].path_address.empty();
  const StateIndexes state_indexes = identities.confirm_path(server_index);
  servers.get_server(server_index).is_path_confirmed = true;
  if (has_other_path) {
    timekeeper.reconfigure(settings, identities.get_votes(), state_indexes);
    restore_declarations();
  }
}

BoundAssumptions Host::State::get_assumptions() const {
  return {servers.save_servers(identities.get_servers()), identities.get_votes().liar_count,
          settings.envelope};
}

void Host::State::change_identity(std::size_t server_index, const auto& change, CounterTicks now) {
  advance_counter(now);
  const BoundAssumptions previous = get_assumptions();
  if (const StateIndexes state_indexes = change();
      previous.needs_new_estimator(identities, state_indexes)) {
    timekeeper.reconfigure(settings, identities.get_votes(), state_indexes);
  }
  apply_identities();
  // A lookup that precedes the server's first exchange completes a start or a reload.
  const ServerState& server = servers.get_server(server_index);
  check_assumptions(previous, server.exchange_count == server.exchange_count_at_reload.value_or(0));
}

void Host::State::apply_identities() {
  servers.set_identities(identities.get_servers());
  restore_declarations();
}

void Host::State::check_assumptions(const BoundAssumptions& previous, bool is_correction) {
  const std::size_t vote_count = previous.count_withdrawn_votes(settings, identities);
  if (vote_count == 0) {
    return;
  }
  if (withdrawal_counter.add_votes(vote_count, timekeeper.get_counter_time()) >
      previous.tolerated_liar_count) {
    timekeeper.withdraw_bound();
  } else if (is_correction) {
    timekeeper.reacquire_bound();
  }
  save_scheduler.request_early_save();
}

void Host::set_server_lookup(std::size_t server_index, const LookupResult& lookup,
                             CounterTicks now) {
  if (!lookup.addresses.empty() && lookup != get_server_identities()[server_index].lookup) {
    state_->change_identity(
        server_index, [&] { return state_->identities.set_lookup(server_index, lookup); }, now);
  }
}

void Host::select_next_address(std::size_t server_index, CounterTicks now) {
  state_->change_identity(
      server_index, [&] { return state_->identities.select_next_address(server_index); }, now);
}

const std::vector<ServerIdentity>& Host::get_server_identities() const {
  return state_->identities.get_servers();
}

void Host::reconfigure(const HostSettings& settings, CounterTicks now) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  const BoundAssumptions previous = state.get_assumptions();
  state.settings = settings;
  const StateIndexes state_indexes = state.assign_servers();
  state.servers.reconfigure(settings, previous.servers);
  state.next_review = counter_time + State::kFirstReviewDelay;
  state.timekeeper.reconfigure(settings, state.identities.get_votes(), state_indexes);
  state.apply_identities();
  state.withdrawal_counter = {};
  state.check_assumptions(previous);
  state.poll_scheduler = {settings.servers.size(), settings.poll_interval, settings.seed,
                          counter_time};
}

}  // namespace curlew
