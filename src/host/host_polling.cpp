// The members of Host that send requests and process replies.

#include <random>

#include "estimator/bound/fault_model.h"
#include "host/advertised_error.h"
#include "host/host_state.h"
#include "ntp/local_reference.h"

namespace curlew {
namespace {

int get_leap_direction(LeapIndicator leap) {
  return (leap == LeapIndicator::kInsertSecond ? 1 : 0) -
         (leap == LeapIndicator::kDeleteSecond ? 1 : 0);
}

/// Returns whether the next estimate is independent of the server `silent_index`, which has no
/// fresh exchange.
bool is_silent_server_superseded(ServerSet& servers, const VoteTable& votes,
                                 std::size_t silent_index, const Timekeeper& timekeeper) {
  const auto has_quorum = [&](const auto& predicate) {
    ServerMask mask;
    for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
      mask[index] = !timekeeper.is_disagreeing(index) && predicate(index);
    }
    return votes.count_votes(mask) > votes.liar_count;
  };
  // Only replies from after a server's expiry supersede it. Servers that fail together expire one
  // by one, and the last of them are no quorum without the first.
  if (!has_quorum([&](std::size_t index) {
        const ServerState& server = servers.get_server(index);
        return server.last_exchange && server.has_fresh_exchange(timekeeper.get_counter_time()) &&
               !servers.get_server(silent_index).has_fresh_exchange(*server.last_exchange);
      })) {
    return false;
  }
  // Its limits still vote, and may set an end of the bound until a quorum has tighter ones.
  const std::vector<SourceDiagnostics> sources = timekeeper.get_sources();
  const SourceDiagnostics& silent = sources[silent_index];
  return !silent.earliest ||
         (has_quorum(
              [&](std::size_t index) { return sources[index].earliest > silent.earliest; }) &&
          has_quorum([&](std::size_t index) {
            return sources[index].latest && sources[index].latest < silent.latest;
          }));
}

/// Call before `timekeeper` gets `measurement`, which `servers` has not recorded yet. A silent
/// server keeps its reference until it is superseded.
void update_traceability(ServerSet& servers, const VoteTable& votes, std::size_t server_index,
                         const Measurement& measurement, Timekeeper& timekeeper) {
  const bool is_local = is_local_reference(measurement.stratum, measurement.reference_id);
  if (!is_local && !timekeeper.is_untraceable()) [[likely]] {
    return;
  }
  if (is_local && servers.has_local_quorum(votes, server_index, timekeeper.get_counter_time())) {
    timekeeper.set_untraceable(true);
    return;
  }
  ServerMask fresh_servers;
  ServerMask local_servers;
  for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
    const ServerState& server = servers.get_server(index);
    fresh_servers[index] = server.has_fresh_exchange(timekeeper.get_counter_time());
    local_servers[index] = server.has_local_reference;
  }
  fresh_servers[server_index] = true;
  local_servers[server_index] = is_local;
  const auto is_quorum = [&votes](ServerMask mask) {
    return votes.count_votes(mask) > votes.liar_count;
  };
  if (is_quorum(fresh_servers & local_servers)) {
    timekeeper.set_untraceable(true);
  } else if (timekeeper.is_untraceable() && is_quorum(fresh_servers) &&
             timekeeper.is_bound_confirmed()) {
    for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
      local_servers[index] =
          local_servers[index] &&
          (fresh_servers[index] || !is_silent_server_superseded(servers, votes, index, timekeeper));
    }
    if (!is_quorum(local_servers)) {
      timekeeper.set_untraceable(false);
    }
  }
}

/// A PTP server limits its load by its grants, and its delays include the wait for a Sync. So only
/// the extra polls of such a source are shed.
RequestLimit get_request_limit(const ServerState& server) {
  const RequestLimit& limit = server.poller.get_limit();
  return server.ptp_source ? RequestLimit{.rate = std::max(limit.rate, 1.0)} : limit;
}

/// The wait for a PTP server's next Sync is no sign of load. Returns `exchange` as if that Sync had
/// left when the request arrived.
Exchange remove_sync_wait(Exchange exchange, const std::optional<Estimate>& estimate) {
  const Duration wait = std::clamp(exchange.server_transmit - exchange.server_receive, Duration{},
                                   exchange.counter_receive - exchange.counter_send);
  exchange.server_transmit -= wait;
  exchange.counter_receive -=
      wait + round_to_duration(estimate ? to_seconds(wait) * estimate->rate.ppb : 0);
  return exchange;
}

}  // namespace

void Host::State::send_request(const DuePoll& poll, CounterTicks now, CounterTime counter_time) {
  ServerState& server = servers.get_server(poll.server_index);
  if (poll.kind == RequestKind::kSkipped) [[unlikely]] {
    return;
  }
  server.poller.prepare_request(poll_scheduler.get_allowance(poll.server_index));
  const bool is_admitted = servers.admit_request(poll.server_index, poll.kind, counter_time);
  if (is_admitted && server.ptp_source) [[unlikely]] {
    start_ptp_poll(poll, now, counter_time);
  } else if (is_admitted) {
    if (poll.is_urgent || get_request_limit(server).rate < 1 ||
        !timekeeper.get_published_estimate()) {
      server.association.skip_interleaved_mode();
    }
    const NtpPacket request = server.association.make_request(now, nonce_source);
    ++progress.request_count;
    const FlowId flow_id = server.poller.start_request(server.association.get_request_count(),
                                                       poll.kind, counter_time);
    actions.send_packet(poll.server_index, flow_id, request.get_bytes());
    if (poll.is_urgent && poll.kind == RequestKind::kRegular) [[unlikely]] {
      server.poller.record_burst_request(counter_time, settings.poll_interval);
    }
  }
  poll_scheduler.set_plan(poll.server_index, server.get_poll_plan(), get_request_limit(server),
                          counter_time);
}

Duration Host::State::get_poll_interval(std::size_t server_index) {
  return std::max(servers.get_exchange_interval(servers.get_server(server_index)),
                  poll_scheduler.get_poll_interval(server_index));
}

void Host::State::add_leap_vote(std::size_t server_index, const ReplyLeapFlag& flag,
                                bool can_deny) {
  timekeeper.add_leap_vote(
      {.server_index = server_index,
       .counter_send = timekeeper.get_scale().to_counter_time(flag.counter_send),
       .server_receive = flag.server_receive,
       .direction = get_leap_direction(flag.leap),
       .poll_interval = get_poll_interval(server_index),
       .can_deny = can_deny});
}

void Host::State::schedule_leap_poll(CounterTime now) {
  // 2 to 4 s before midnight every denial is final, and the hosts of a fleet are spread out.
  constexpr Duration kMinLead = std::chrono::seconds{1};
  constexpr Duration kMaxJitter = std::chrono::seconds{2};
  const bool is_due = now >= std::exchange(leap_poll_counter, CounterTime::max());
  const std::optional<Duration> remaining_time = timekeeper.find_time_until_undecided_month_end();
  if (!remaining_time || *remaining_time > std::chrono::minutes{1}) [[likely]] {
    return;
  }
  std::mt19937_64 generator(settings.seed);
  const Duration lead = kMinLead + Duration{generator() % kMaxJitter.count()};
  if (is_due) {
    for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
      send_request({index, RequestKind::kLeapVote, true}, timekeeper.get_counter_ticks(), now);
    }
  } else if (*remaining_time > lead) {
    leap_poll_counter = now + *remaining_time - lead;
  }
}

bool Host::State::add_measurement(std::size_t server_index, const Measurement& measurement,
                                  CounterTime now) {
  ServerState& server = servers.get_server(server_index);
  const CounterScale& scale = timekeeper.get_scale();
  Exchange exchange{.server_index = server_index,
                    .counter_send = scale.to_counter_time(measurement.counter_send),
                    .server_receive = measurement.server_receive,
                    .server_transmit = measurement.server_transmit,
                    .counter_receive = scale.to_counter_time(measurement.counter_receive),
                    .root_distance = *server.root_distance,
                    .min_delays = server.settings.min_delays,
                    .poll_interval = get_poll_interval(server_index),
                    .advertised_error = get_advertised_error(measurement)};
  if (settings.is_single_link) {
    exchange.declared_send_latency =
        exchange.counter_send -
        scale.to_counter_time(measurement.counter_send - measurement.send_latency);
  }
  // A reply that waited in the socket during a long pause is too old to vote.
  if (now - exchange.counter_send + exchange.declared_send_latency > kLiarWindow) {
    return false;
  }
  identities.record_exchange(server_index, now);
  update_traceability(servers, identities.get_votes(), server_index, measurement, timekeeper);
  const DeclarationState declaration_state =
      timekeeper.get_declaration_monitor().get_state(server_index);
  const std::optional<Exchange> continuous_exchange =
      timekeeper.add_exchange(exchange, get_leap_direction(measurement.leap));
  if (!continuous_exchange) {
    return false;
  }
  if (timekeeper.is_untraceable() &&
      !is_local_reference(measurement.stratum, measurement.reference_id)) [[unlikely]] {
    timekeeper.confirm_bound(*continuous_exchange);
  }
  if (timekeeper.is_disagreeing(server_index) ||
      (declaration_state == DeclarationState::kTrusted &&
       continuous_exchange->min_delays != exchange.min_delays)) [[unlikely]] {
    poll_scheduler.record_disagreement(server_index, now);
  }
  if (const auto round_duration = acquisition_policy.find_round(
          timekeeper.get_published_estimate(), exchange, identities.get_votes(),
          settings.poll_interval, settings.get_min_poll_interval())) [[unlikely]] {
    poll_scheduler.shorten_round(*round_duration, now);
  }
  const std::optional<Estimate>& estimate = timekeeper.get_published_estimate();
  if (server.ptp_source) [[unlikely]] {
    server.poller.add_exchange(measurement.request_index,
                               remove_sync_wait(*continuous_exchange, estimate), estimate);
  } else {
    server.poller.add_exchange(measurement.request_index, *continuous_exchange, estimate);
  }
  return true;
}

void Host::State::retract_exchanges(std::size_t server_index, CounterTime counter) {
  const bool had_answer = timekeeper.has_answer();
  timekeeper.retract_exchanges(server_index, counter);
  if (had_answer && !timekeeper.has_answer()) {
    poll_scheduler.start_burst(timekeeper.get_counter_time());
  }
  observe_timekeeper();
  save_scheduler.request_early_save();
}

void Host::State::record_reply(std::size_t server_index, ReplyResult& reply,
                               std::optional<std::uint64_t> answered_request_index,
                               std::optional<CounterTicks> transmit_counter,
                               CounterTicks receive_counter) {
  const CounterTime now = timekeeper.get_counter_time();
  ServerState& server = servers.get_server(server_index);
  if (reply.status == ReplyStatus::kMeasured) {
    if (add_measurement(server_index, reply.measurement, now)) {
      ++progress.exchange_count;
      observe_timekeeper();
    } else {
      reply.status = ReplyStatus::kInvalidTimestamp;
    }
  }
  progress.dropped_packet_count += is_drop_reason(reply.status) ? 1 : 0;
  servers.record_reply(server_index, reply, now);
  const CounterScale& scale = timekeeper.get_scale();
  const std::optional<CounterTime> transmit_time =
      transmit_counter ? std::optional{scale.to_counter_time(*transmit_counter)} : std::nullopt;
  if (!is_drop_reason(reply.status) && answered_request_index &&
      server.poller.record_reply(*answered_request_index, transmit_time,
                                 scale.to_counter_time(receive_counter), settings.poll_interval)) {
    poll_scheduler.schedule_follow_up(server_index, now);
  }
  poll_scheduler.set_plan(server_index, server.get_poll_plan(), get_request_limit(server), now);
  if (!is_drop_reason(reply.status) && get_request_limit(server).rate < 1) [[unlikely]] {
    server.exchange_poll_interval = get_poll_interval(server_index);
  }
}

void Host::handle_packet(std::size_t server_index, ByteView packet, CounterTicks receive_counter,
                         CounterTicks now, std::optional<CounterTicks> transmit_counter) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  ServerState& server = state.servers.get_server(server_index);
  if (server.ptp_source) [[unlikely]] {
    // An unpolled server keeps sending until its grants expire.
    if (!server.is_duplicate) {
      state.handle_ptp_result(
          server_index,
          server.ptp_source->process_packet(
              packet, receive_counter, transmit_counter,
              state.timekeeper.get_scale().to_counter_time(receive_counter), counter_time),
          transmit_counter, receive_counter);
    }
    return;
  }
  ReplyResult reply = server.association.process_reply(packet, receive_counter, transmit_counter);
  // Even one such server counts, because the liars may have used up the tolerance.
  if (const auto suspect_counter = server.association.take_suspect_counter()) [[unlikely]] {
    state.retract_exchanges(server_index,
                            state.timekeeper.get_scale().to_counter_time(*suspect_counter));
  }
  if (state.settings.is_relay) {
    state.servers.reject_derived_source(server_index, reply);
  }
  state.servers.reject_timing_loop(server_index, reply, counter_time);
  state.servers.apply_max_error(server_index, reply);
  if (reply.status == ReplyStatus::kMeasured ||
      (reply.status == ReplyStatus::kDeferred && !reply.measurement.is_fed_by_curlew)) {
    // A chrony feed has no flag for a host that does not know.
    state.add_leap_vote(server_index, reply.measurement.reply_flag,
                        !reply.measurement.is_fed_by_curlew);
  }
  state.record_reply(server_index, reply, reply.measurement.answered_request_index,
                     transmit_counter, receive_counter);
}

void Host::set_fed_reference_id(std::size_t server_index, std::uint32_t reference_id) {
  state_->servers.get_server(server_index).association.set_fed_reference_id(reference_id);
}

}  // namespace curlew
