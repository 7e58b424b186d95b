// The members of Host that drive PTP servers and PTP hardware clocks.

#include "host/host_state.h"

namespace curlew {
namespace {

/// Returns how far `measurement` is ahead of `reading`, if its limits exclude 0 but hold a whole
/// number of seconds, as between TAI, GPS time and UTC. Either message may have been delayed.
std::optional<std::chrono::seconds> find_time_scale_error(const Measurement& measurement,
                                                          const Reading& reading,
                                                          const CounterScale& scale) {
  constexpr Duration kTolerance = std::chrono::milliseconds{10};
  const auto get_offset = [&](UnixTime server_time, CounterTicks counter) {
    const Duration age = scale.to_counter_time(reading.counter) - scale.to_counter_time(counter);
    return server_time + age - UnixTime{Duration{reading.time_ns}};
  };
  const auto min_error = std::chrono::ceil<std::chrono::seconds>(
      get_offset(measurement.server_transmit, measurement.counter_receive) - kTolerance);
  const auto max_error = std::chrono::floor<std::chrono::seconds>(
      get_offset(measurement.server_receive, measurement.counter_send) + kTolerance);
  return min_error <= max_error && (min_error.count() > 0 || max_error.count() < 0)
             ? std::optional{min_error}
             : std::nullopt;
}

}  // namespace

void Host::State::start_ptp_poll(const DuePoll& poll, CounterTicks now, CounterTime counter_time) {
  ServerState& server = servers.get_server(poll.server_index);
  const PtpActions result = server.ptp_source->start_poll(now, counter_time, nonce_source);
  if (result.request_index) {
    ++progress.request_count;
    // PTP has fixed ports, and so only one flow.
    std::ignore = server.poller.start_request(*result.request_index, poll.kind, counter_time);
  }
  send_ptp_requests(poll.server_index, result);
}

void Host::State::send_ptp_requests(std::size_t server_index, const PtpActions& result) {
  for (const Bytes& message : result.messages) {
    actions.send_packet(server_index, FlowId{}, message);
  }
  if (result.clock_request) {
    actions.read_hardware_clock(server_index, *result.clock_request);
  }
}

// In the vote, such a source would take a liar's place on one side, and so narrow that end. It is
// dropped only while the fault model allows for it: more dissent must reach the vote, and end the
// answers.
bool Host::State::check_time_scale(std::size_t server_index, const Measurement& measurement) {
  ServerState& server = servers.get_server(server_index);
  const CounterTime now = timekeeper.get_counter_time();
  const Reading reading = timekeeper.predict_reading();
  server.time_scale_error =
      reading.has_time() ? find_time_scale_error(measurement, reading, timekeeper.get_scale())
                         : std::nullopt;
  ServerMask dissenters;
  for (std::size_t index = 0; server.time_scale_error && index < servers.get_server_count();
       ++index) {
    dissenters[index] =
        servers.get_server(index).time_scale_error || timekeeper.is_disagreeing(index);
  }
  const VoteTable& votes = identities.get_votes();
  if (!reading.has_time() || votes.count_votes(dissenters) > votes.liar_count) {
    server.unchecked_since = server.unchecked_since.value_or(
        timekeeper.get_scale().to_counter_time(measurement.counter_send));
    return true;
  }
  if (!server.time_scale_error) {
    server.unchecked_since.reset();
    return true;
  }
  // A retraction replays the window. It may also restore the dissent, or end the answers, that let
  // the next measurement vote.
  constexpr Duration kMinRetractionInterval = std::chrono::seconds{30};
  if (server.unchecked_since && now >= server.next_retraction_time) {
    server.next_retraction_time = now + kMinRetractionInterval;
    retract_exchanges(server_index, *server.unchecked_since);
    server.unchecked_since.reset();
  }
  poll_scheduler.record_disagreement(server_index, now);
  return false;
}

void Host::State::handle_ptp_result(std::size_t server_index, const PtpActions& result,
                                    std::optional<CounterTicks> transmit_counter,
                                    CounterTicks receive_counter) {
  send_ptp_requests(server_index, result);
  if (result.suspect_counter) {
    retract_exchanges(server_index,
                      timekeeper.get_scale().to_counter_time(*result.suspect_counter));
  }
  if (result.measurements.empty()) {
    ReplyResult reply{result.status};
    record_reply(server_index, reply, result.request_index, transmit_counter, receive_counter);
  }
  for (const Measurement& measurement : result.measurements) {
    ReplyResult reply{ReplyStatus::kMeasured, measurement};
    if (check_time_scale(server_index, measurement)) {
      servers.apply_max_error(server_index, reply);
      add_leap_vote(server_index, measurement.reply_flag, result.can_deny_leap_second);
    } else {
      reply.status = ReplyStatus::kInvalidTimestamp;
    }
    record_reply(server_index, reply, result.request_index, transmit_counter, receive_counter);
  }
  if (!result.measurements.empty() &&
      servers.get_server(server_index).settings.kind == SourceKind::kPtp) {
    timekeeper.handle_delayed_exchanges();
  }
}

void Host::handle_clock_reading(std::size_t server_index, const PhcReading& reading,
                                CounterTicks now) {
  state_->advance_counter(now);
  if (PtpSource* const source = state_->servers.get_server(server_index).ptp_source.get()) {
    state_->handle_ptp_result(server_index, source->process_reading(reading),
                              reading.counter_before, reading.counter_after);
  }
}

}  // namespace curlew
