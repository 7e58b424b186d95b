#include "bench/sim/server_model.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <utility>

#include "bench/sim/function_tables.h"

namespace curlew::sim {
namespace {

constexpr Duration kHonestErrorPeriod = std::chrono::seconds{1000};

/// Keeps the sum of any number of overlapping errors from overflowing.
constexpr Duration kMaxTotalError = std::chrono::years{68};

/// An unlocked source is still accurate for this long, and again for this long before it relocks. A
/// PTP client learns of either change only from a later Announce message.
constexpr Duration kUnlockNoticeTime = std::chrono::seconds{5};

/// An interleaved request refers to the previous reply, or with overlapping exchanges a recent one.
constexpr std::size_t kStoredReplyCount = 4;

Duration evaluate_sine(Duration amplitude, Duration period, Duration elapsed) {
  // The product wraps around once in each period.
  const std::uint64_t phase = UINT64_MAX / period.count() * elapsed.count();
  return Duration{static_cast<std::int64_t>(to_nanoseconds(amplitude) * approximate_sine(phase))};
}

}  // namespace

ReferenceReading to_reference_reading(const ServerResponse& response) {
  ReferenceReading reading{.receive = std::max(response.receive_time, UnixTime{}),
                           .transmit = std::max(response.transmit_time, UnixTime{}),
                           .root_dispersion = response.root_dispersion,
                           .leap = static_cast<LeapIndicator>(response.leap_flag),
                           .stratum = response.stratum,
                           .has_fine_root_distance = response.has_fine_root_distance,
                           .reference_id = response.reference_id};
  if (response.kiss_code) {
    constexpr std::array kCodeNames = {"RATE", "DENY", "RSTR"};
    reading.leap = LeapIndicator::kUnsynchronized;
    reading.stratum = 0;
    reading.reference_id =
        make_reference_id(kCodeNames[static_cast<std::size_t>(*response.kiss_code)]);
  }
  return reading;
}

void record_reply_departure(InterleavedTable& table, ByteView reply,
                            const ReferenceReading& departure) {
  if (const std::optional<NtpHeader> header = decode_header(reply)) {
    table.update_transmit_timestamp(header->receive, departure);
  }
}

ServerModel::ServerModel(const Scenario& scenario, std::size_t host_index, std::size_t server_index,
                         RelayReader read_relay)
    : true_clock_(scenario),
      honest_amplitude_(scenario.servers[server_index].error),
      honest_phase_(Random(scenario.get_world_seed(), RandomStream::kServerPhase,
                           scenario.get_group_index(server_index))
                        .draw_duration(kHonestErrorPeriod)),
      honest_offset_(scenario.servers[server_index].offset),
      honest_dispersion_(std::max(honest_amplitude_ + std::chrono::abs(honest_offset_),
                                  scenario.servers[server_index].min_dispersion)),
      has_fine_root_distance_(scenario.servers[server_index].fine_root_distance),
      timeline_(scenario,
                [&scenario, host_index, server_index](const Event& event) {
                  return (event.is_lie() ||
                          event.has_kind<ServerOutage, ServerHoldover, SourceUnlock>()) &&
                         scenario.is_path_selected(event, host_index, server_index);
                }),
      random_(scenario.seed, RandomStream::kServerNoise, host_index, server_index),
      scenario_(&scenario),
      group_index_(scenario.get_group_index(server_index)),
      transmit_latency_(scenario.servers[server_index].transmit_latency),
      interleaved_table_(
          scenario.servers[server_index].interleaved
              ? std::make_unique<InterleavedTable>(kStoredReplyCount, /*is_shared=*/false)
              : nullptr),
      responder_({}, interleaved_table_.get()),
      read_relay_(std::move(read_relay)) {}

ServerResponse ServerModel::make_honest_response(TimeSpan service) const {
  if (read_relay_) {
    const std::optional<ReferenceReading> reading = read_relay_(service);
    if (!reading) {
      return {.is_down = true};
    }
    return {.receive_time = reading->receive,
            .transmit_time = reading->transmit,
            .root_dispersion = reading->root_dispersion,
            .leap_flag = static_cast<LeapFlag>(reading->leap),
            .has_fine_root_distance = reading->has_fine_root_distance,
            .stratum = reading->stratum,
            .reference_id = reading->reference_id};
  }
  const ScenarioTime time = service.start;
  const Duration error =
      honest_offset_ + evaluate_sine(honest_amplitude_, kHonestErrorPeriod, time + honest_phase_);
  return {.receive_time = true_clock_.get_time(time) + error,
          .transmit_time = true_clock_.get_time(service.end) + error,
          .root_dispersion = honest_dispersion_,
          .leap_flag = true_clock_.is_leap_pending(time) ? LeapFlag::kInsert : LeapFlag::kNone,
          .has_fine_root_distance = has_fine_root_distance_};
}

ServerResponse ServerModel::draw_response(TimeSpan service, BoundOffsets host_bound) {
  seek_time(service.start);
  ServerResponse response = make_honest_response(service);
  for (const ActiveEvent& active : timeline_.get_active_events()) {
    apply_event(active, service.start, host_bound, response);
  }
  return response;
}

const NtpPacket* ServerModel::answer_request(ByteView request, TimeSpan service,
                                             BoundOffsets host_bound) {
  const ServerResponse response = draw_response(service, host_bound);
  if (response.is_down) {
    return nullptr;
  }
  if (response.replays_packet) {
    return last_reply_.size > 0 ? &last_reply_ : nullptr;
  }
  const ReferenceReading reading = to_reference_reading(response);
  const RequestStatus status = responder_.answer_request(request, reading, last_reply_);
  if (status == RequestStatus::kAnsweredAndStored && transmit_latency_ > Duration::zero()) {
    ReferenceReading departure = reading;
    departure.transmit += transmit_latency_;
    if (read_relay_) {
      const ScenarioTime time = service.end + transmit_latency_;
      departure = to_reference_reading(draw_response({service.start, time}, host_bound));
    }
    record_reply_departure(*interleaved_table_, last_reply_.get_bytes(), departure);
  }
  return is_answered(status) ? &last_reply_ : nullptr;
}

bool ServerModel::has_adaptive_event() const {
  return std::ranges::any_of(timeline_.get_active_events(), [](const ActiveEvent& active) {
    return active.event->has_kind<AdaptiveError>();
  });
}

void ServerModel::apply_event(const ActiveEvent& active, ScenarioTime time, BoundOffsets host_bound,
                              ServerResponse& response) {
  const Effect& effect = active.event->effect;
  const Duration elapsed = time - active.occurrence.start;
  Duration shift{};
  if (const auto* error = std::get_if<ServerError>(&effect)) {
    shift = draw_error(*error, elapsed);
    response.root_dispersion = error->dispersion.value_or(response.root_dispersion);
  } else if (const auto* adaptive = std::get_if<AdaptiveError>(&effect)) {
    const Duration edge =
        adaptive->edge == BoundEdge::kLatest ? host_bound.latest : host_bound.earliest;
    shift =
        round_to_duration(adaptive->fraction * to_nanoseconds(std::clamp(edge, -kMaxTotalError / 10,
                                                                         kMaxTotalError / 10)));
  } else if (const auto* fake_delay = std::get_if<FakeDelay>(&effect)) {
    response.receive_time += fake_delay->forward;
    response.transmit_time -= fake_delay->reverse;
  } else if (const auto* replay = std::get_if<Replay>(&effect)) {
    response.replays_packet |= replay->mode == ReplayMode::kPacket;
    shift = -elapsed;
  } else if (const auto* false_leap = std::get_if<FalseLeap>(&effect)) {
    response.leap_flag = false_leap->flag;
  } else if (const auto* kiss = std::get_if<KissReply>(&effect)) {
    response.kiss_code = kiss->code;
  } else if (const auto* unlock = std::get_if<SourceUnlock>(&effect)) {
    response.is_locked = false;
    if (elapsed >= kUnlockNoticeTime && time < active.occurrence.end - kUnlockNoticeTime) {
      shift = draw_error({.step = unlock->step, .rate_ppm = unlock->rate_ppm},
                         elapsed - kUnlockNoticeTime);
    }
  } else if (active.event->has_kind<ServerHoldover>()) {
    shift = apply_holdover(*active.event, elapsed, response);
  } else {
    response.is_down = true;
  }
  const Duration earlier_error = response.receive_time - true_clock_.get_time(time);
  shift = std::clamp(earlier_error + shift, -kMaxTotalError, kMaxTotalError) - earlier_error;
  response.receive_time += shift;
  response.transmit_time += shift;
}

Duration ServerModel::apply_holdover(const Event& event, Duration elapsed,
                                     ServerResponse& response) {
  const auto& holdover = std::get<ServerHoldover>(event.effect);
  if (!holdover_stream_ || holdover_stream_->event != &event) {
    Random stream = scenario_->make_event_stream(event).derive_stream(group_index_);
    const Duration phase =
        holdover.update_interval ? stream.draw_duration(*holdover.update_interval) : Duration{};
    holdover_stream_ = {&event, phase, stream};
  }
  Random random = holdover_stream_->random;
  if (holdover.update_interval) {
    elapsed += holdover_stream_->phase;
    random = random.derive_stream(elapsed / *holdover.update_interval);
    elapsed %= *holdover.update_interval;
  }
  const double elapsed_ns = to_nanoseconds(elapsed);
  response.root_dispersion += round_to_duration(holdover.dispersion_rate_ppm * 1e-6 * elapsed_ns);
  return round_to_duration(holdover.drift_ppm * random.draw_uniform(-1e-6, 1e-6) * elapsed_ns);
}

Duration ServerModel::draw_error(const ServerError& error, Duration elapsed) {
  Duration total = round_to_duration(error.rate_ppm * 1e-6 * to_nanoseconds(elapsed));
  if (error.limit) {
    total = std::clamp(total, -*error.limit, *error.limit);
  }
  if (error.period) {
    total += evaluate_sine(error.amplitude, *error.period, elapsed);
  }
  if (error.noise > Duration::zero()) {
    total += round_to_duration(to_nanoseconds(error.noise) * random_.draw_gaussian());
  }
  const Duration slew = round_to_duration(error.slew_ppm * 1e-6 * to_nanoseconds(elapsed));
  return total + error.step - std::clamp(error.step, -slew, slew);
}

}  // namespace curlew::sim
