#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <limits>
#include <string_view>
#include <type_traits>

#include "bench/sim/scenario.h"

// The keys and limits of the scenario format. visit_fields() passes each key of one table to a
// visitor, so that the reader and the writer share one definition.

namespace curlew::sim::schema {

using namespace std::chrono_literals;

enum class Presence : std::uint8_t { kOptional, kRequired };
using enum Presence;

/// In the order of Effect's alternatives.
inline constexpr std::array<std::string_view, std::variant_size_v<Effect>> kKindNames = {
    "route_change",     "congestion",       "loss",           "duplicate",
    "poll_lockstep",    "server_error",     "adaptive_error", "fake_delay",
    "replay",           "false_leap",       "kiss_code",      "server_outage",
    "temperature_step", "restart",          "pause",          "disk_fault",
    "freeze",           "suspend",          "counter_jump",   "frequency_step",
    "leap_second",      "correlated_queue", "tcp_flow",       "multipath",
    "latency",          "server_holdover",  "nic_fault",      "source_unlock"};

inline constexpr std::size_t kMaxSiteCount = 1'000;
inline constexpr std::size_t kMaxTotalServerCount = 1'000;
inline constexpr std::size_t kMaxLinkCount = 20'000;
inline constexpr std::size_t kMaxCycleCount = 16;
inline constexpr std::size_t kMaxEventCount = 10'000;
inline constexpr std::size_t kMaxOccurrenceCount = 100'000;
inline constexpr std::size_t kMaxBufferSize = 100'000'000;
inline constexpr Duration kMaxTime = std::chrono::days{366};
inline constexpr Duration kMaxDelay = 1h;
inline constexpr Duration kMinPollInterval = 100ms;
inline constexpr Duration kMinFastPollInterval = 10ms;
inline constexpr Duration kMaxPollInterval = 16s;
/// NTP timestamps are ambiguous beyond 68 years.
inline constexpr Duration kMaxStep = std::chrono::days{24'800};
inline constexpr double kMaxFrequencyPpm = 10'000;
inline constexpr double kMaxCelsius = 200;
inline constexpr std::int64_t kMaxDscp = 63;

void visit_fields(auto& visitor, Scenario& scenario) {
  visitor.visit_name("name", scenario.name);
  visitor.visit_integer("seed", scenario.seed, 0, std::numeric_limits<std::int64_t>::max());
  visitor.visit_duration("duration", scenario.duration, 1s, kMaxTime, kRequired);
  visitor.visit_duration("warmup", scenario.warmup, 0s, kMaxTime);
  visitor.visit_duration("probe_interval", scenario.probe_interval, 100us, kMaxTime);
  visitor.visit_time("start_time", scenario.start_time);
  visitor.visit_duration("poll_interval", scenario.poll_interval, kMinPollInterval,
                         kMaxPollInterval);
  visitor.visit_duration("min_poll_interval", scenario.min_poll_interval, kMinFastPollInterval,
                         scenario.poll_interval);
  visitor.visit_integer("tolerated_liars", scenario.tolerated_liars, 0,
                        get_tolerated_liar_count(kMaxServerCount));
  visitor.visit_route_floors(scenario.route_floors);
  visitor.visit_boolean("durable_ceiling", scenario.durable_ceiling);
  visitor.visit_duration("load_interval", scenario.load_interval, 1s, kMaxTime);
  visitor.visit_duration("awake_time", scenario.awake_time, 0s, 1s);
  visitor.visit_integer("dscp", scenario.dscp, 0, kMaxDscp);
  visitor.visit_integer("priority_dscp", scenario.priority_dscp, 0, kMaxDscp);
  visitor.visit_boolean("hardware_timestamps", scenario.hardware_timestamps);
  visitor.visit_duration("nic_read_time", scenario.nic_read_time, 0s, 1s);
}

void visit_fields(auto& visitor, RelaySettings& settings) {
  visitor.visit_duration("poll_interval", settings.poll_interval, kMinPollInterval,
                         kMaxPollInterval);
  visitor.visit_integer("tolerated_liars", settings.tolerated_liars, 0,
                        get_tolerated_liar_count(kMaxServerCount));
  visitor.visit_integer("dscp", settings.dscp, 0, kMaxDscp);
  visitor.visit_boolean("hardware_timestamps", settings.hardware_timestamps);
}

void visit_fields(auto& visitor, OscillatorSettings& settings) {
  visitor.visit_range("frequency_error_ppm", settings.frequency_error_ppm, kMaxFrequencyPpm);
  visitor.visit_range("drift_ppm_per_day", settings.drift_ppm_per_day, kMaxFrequencyPpm);
  visitor.visit_number("random_walk_ppb", settings.random_walk_ppb, 0, 10'000);
  visitor.visit_range("temperature_coefficient_ppm", settings.temperature_coefficient_ppm, 100);
  visitor.visit_duration("thermal_time_constant", settings.thermal_time_constant, 0s, kMaxTime);
  visitor.visit_number("flicker_ppb", settings.flicker_ppb, 0, 10'000);
  visitor.visit_number("jump_ppm", settings.jump_ppm, 0, 100);
  visitor.visit_duration("jump_interval", settings.jump_interval, 1s, kMaxTime);
  visitor.visit_number("dip_ppm", settings.dip_ppm, 0, 100);
  visitor.visit_duration("dip_interval", settings.dip_interval, 4s, kMaxTime);
  visitor.visit_duration("dip_duration", settings.dip_duration, 4s, settings.dip_interval,
                         settings.dip_duration > settings.dip_interval ? kRequired : kOptional);
  visitor.visit_range("load_step_ppm", settings.load_step_ppm, 100);
  visitor.visit_duration("load_time_constant", settings.load_time_constant, 1s, kMaxTime);
}

void visit_fields(auto& visitor, TemperatureCycle& cycle) {
  visitor.visit_number("celsius", cycle.celsius, -kMaxCelsius, kMaxCelsius, kRequired);
  // The oscillator samples the temperature once a second.
  visitor.visit_duration("period", cycle.period, 4s, kMaxTime, kRequired);
}

void visit_fields(auto& visitor, Site& site) {
  visitor.visit_name("name", site.name);
  visitor.visit_integer("hosts", site.host_count, 0, kMaxHostCount, kRequired);
  visitor.visit_integer("background_hosts", site.background_host_count, 0, kMaxHostCount);
}

void visit_fields(auto& visitor, Server& server) {
  visitor.visit_name("name", server.name);
  visitor.visit_site("site", server.site_index);
  visitor.visit_sites("clients", server.client_site_indexes, 0, kMaxSiteCount);
  visitor.visit_choice("kind", server.kind, {"ntp", "relay", "ptp", "phc"});
  if (!server.is_relay()) {
    visitor.visit_choice("polled_by", server.polled_by, {"all", "hosts", "relays"});
    visitor.visit_sites("relay_clients", server.relay_client_site_indexes, 0, kMaxSiteCount);
    visitor.visit_duration("error", server.error, 0s, 10s);
    visitor.visit_duration("offset", server.offset, -10s, 10s);
  }
  if (server.needs_max_error()) {
    visitor.visit_duration("max_error", server.max_error,
                           std::max(server.error + std::chrono::abs(server.offset), Duration{1}),
                           20s, kRequired);
  }
  visitor.visit_duration("service_time", server.service_time, 0s, 1s);
  if (server.kind == ServerKind::kNtp) {
    visitor.visit_boolean("fine_root_distance", server.fine_root_distance);
    visitor.visit_duration("min_dispersion", server.min_dispersion, 0s, 10s);
  }
  if (!server.needs_max_error()) {
    visitor.visit_boolean("interleaved", server.interleaved);
    visitor.visit_choice("receive_timestamp", server.receive_timestamp, {"dequeue", "arrival"});
    visitor.visit_integer("buffer_size", server.buffer_size, 1, kMaxBufferSize);
  }
  visitor.visit_duration("transmit_latency", server.transmit_latency, 0s, 1s);
  visitor.visit_label("group", server.group);
  visitor.visit_label("network", server.network);
  visitor.visit_duration("forward_declaration_error", server.declaration_error.forward,
                         -kMaxDeclaredDelay, kMaxDeclaredDelay);
  visitor.visit_duration("reverse_declaration_error", server.declaration_error.reverse,
                         -kMaxDeclaredDelay, kMaxDeclaredDelay);
}

void visit_fields(auto& visitor, Link& link) {
  visitor.visit_sites("between", link.site_indexes, 2, 2);
  visitor.visit_duration("delay", link.delay, 1ns, kMaxDelay, kRequired);
  visitor.visit_number("asymmetry", link.asymmetry, 0, 1);
  visitor.visit_number("asymmetry_bias", link.asymmetry_bias, link.asymmetry - 1,
                       1 - link.asymmetry);
  visitor.visit_duration("jitter", link.jitter, 0s, kMaxDelay);
  visitor.visit_number("utilization", link.utilization, 0, 1);
  visitor.visit_duration("queue_mean", link.queue_mean, 0s, kMaxDelay);
  visitor.visit_number("loss", link.loss, 0, 1);
  visitor.visit_duration("min_delay", link.min_delay, 0s, kMaxDeclaredDelay);
  visitor.visit_duration("relay_min_delay", link.relay_min_delay, 0s, kMaxDeclaredDelay);
  visitor.visit_path("recorded_delays", link.recorded_delays);
}

void visit_selectors(auto& visitor, Event& event) {
  visitor.visit_sites("sites", event.site_indexes, 0, kMaxSiteCount);
  visitor.visit_hosts("hosts", event.hosts);
  visitor.visit_servers("relays", event.relay_indexes);
  visitor.visit_servers("servers", event.server_indexes);
  if (event.is_network_effect()) {
    visitor.visit_choice("links", event.links, {"all", "local", "remote"});
  }
}

/// The keys that all kinds have, except `kind`.
void visit_fields(auto& visitor, Event& event) {
  if (event.is_condition) {
    visit_selectors(visitor, event);
    return;
  }
  visitor.visit_duration("at", event.at, 0s, kMaxTime, kRequired);
  if (event.has_kind<LeapSecond>()) {
    return;
  }
  if (!event.is_instantaneous()) {
    visitor.visit_duration("duration", event.duration, 0s, kMaxTime,
                           event.requires_duration() ? kRequired : kOptional);
  }
  visitor.visit_duration("every", event.every, 1ns, kMaxTime);
  visitor.visit_integer("count", event.count, 1, kMaxOccurrenceCount,
                        event.every ? kRequired : kOptional);
  visit_selectors(visitor, event);
}

void visit_direction(auto& visitor, Direction& direction) {
  visitor.visit_choice("direction", direction, {"forward", "reverse", "both"});
}

template <typename Change>
requires std::is_same_v<Change, RouteChange> || std::is_same_v<Change, FakeDelay>
void visit_fields(auto& visitor, Change& change) {
  visitor.visit_duration("forward", change.forward, -kMaxDelay, kMaxDelay);
  visitor.visit_duration("reverse", change.reverse, -kMaxDelay, kMaxDelay);
}

void visit_fields(auto& visitor, Congestion& congestion) {
  visit_direction(visitor, congestion.direction);
  visitor.visit_duration("standing", congestion.standing, 0s, kMaxDelay);
  visitor.visit_duration("queue_mean", congestion.queue_mean, 0s, 10s,
                         congestion.standing == 0s ? kRequired : kOptional);
  visitor.visit_number("utilization", congestion.utilization, 0, 1,
                       congestion.queue_mean > 0s ? kRequired : kOptional);
  visitor.visit_choice("distribution", congestion.distribution, {"exponential", "pareto"});
  visitor.visit_duration("ramp", congestion.ramp, 0s, kMaxTime);
  visitor.visit_duration("fill", congestion.fill, 0s, kMaxTime);
  visitor.visit_duration("drain", congestion.drain, 0s, kMaxTime);
}

void visit_placement(auto& visitor, DelayPlacement& placement) {
  visitor.visit_choice("direction", placement.direction, {"forward", "reverse", "both", "either"});
  visitor.visit_choice("scope", placement.scope, {"host", "link", "host_link", "server", "path"});
  visitor.visit_choice("load", placement.load, {"any", "busy", "idle"});
}

void visit_fields(auto& visitor, CorrelatedQueue& queue) {
  visit_placement(visitor, queue.placement);
  visitor.visit_duration_range("scale", queue.scale, 0s, 10s);
  visitor.visit_number("utilization", queue.utilization, 0.01, 0.99);
  visitor.visit_number("spectral_exponent", queue.spectral_exponent, 0, 3);
  visitor.visit_duration("correlation_time", queue.correlation_time, 1s, kMaxTime);
  visitor.visit_number("spread", queue.spread, 0, 1);
}

void visit_fields(auto& visitor, TcpFlow& flow) {
  visit_placement(visitor, flow.placement);
  visitor.visit_duration_range("buffer", flow.buffer, 0s, 10s);
  visitor.visit_duration_range("period", flow.period, 1ms, kMaxTime);
  visitor.visit_number("min_fill", flow.min_fill, 0, 1);
}

void visit_fields(auto& visitor, Multipath& multipath) {
  visit_placement(visitor, multipath.placement);
  visitor.visit_duration_range("extra_delay", multipath.extra_delay, 0s, 10s);
  visitor.visit_integer("members", multipath.member_count, 2, 64);
  visitor.visit_choice("balancing", multipath.balancing, {"flow", "packet"});
  if (multipath.balancing == Balancing::kFlow) {
    visitor.visit_duration("rehash_interval", multipath.rehash_interval, 1s, kMaxTime);
  }
}

void visit_fields(auto& visitor, Latency& latency) {
  visit_placement(visitor, latency.placement);
  visitor.visit_duration_range("delay", latency.delay, 0s, 10s);
  visitor.visit_choice("distribution", latency.distribution,
                       {"lognormal", "gaussian", "uniform", "timer"});
  visitor.visit_number("spread", latency.spread, 0, 2);
  visitor.visit_number("probability", latency.probability, 0, 1);
  visitor.visit_duration("decay_time", latency.decay_time, 1ms, kMaxTime);
  visitor.visit_duration("buffer", latency.buffer, 0s, kMaxDelay);
  if (latency.is_wakeup()) {
    visitor.visit_duration("awake_delay", latency.awake_delay, 0s, 10s);
  }
}

void visit_fields(auto& visitor, Loss& loss) {
  visitor.visit_number("probability", loss.probability, 0, 1, kRequired);
  visit_direction(visitor, loss.direction);
}

void visit_fields(auto& visitor, Duplicate& duplicate) {
  visitor.visit_number("probability", duplicate.probability, 0, 1, kRequired);
}

void visit_fields(auto& visitor, PollLockstep& lockstep) {
  visitor.visit_duration("window", lockstep.window, 0s, 1s, kRequired);
}

void visit_fields(auto& visitor, ServerError& error) {
  visitor.visit_duration("step", error.step, -kMaxStep, kMaxStep);
  visitor.visit_number("slew_ppm", error.slew_ppm, 0, 1e6);
  visitor.visit_number("rate_ppm", error.rate_ppm, -1e6, 1e6);
  visitor.visit_duration("limit", error.limit, 0s, kMaxStep);
  visitor.visit_duration("amplitude", error.amplitude, -kMaxTime, kMaxTime);
  visitor.visit_duration("period", error.period, 1us, kMaxTime,
                         error.amplitude != 0s ? kRequired : kOptional);
  visitor.visit_duration("noise", error.noise, 0s, kMaxTime);
  visitor.visit_duration("dispersion", error.dispersion, 0s, 1h);
}

void visit_fields(auto& visitor, ServerHoldover& holdover) {
  visitor.visit_number("dispersion_rate_ppm", holdover.dispersion_rate_ppm, 0, 1000, kRequired);
  visitor.visit_number("drift_ppm", holdover.drift_ppm, 0, holdover.dispersion_rate_ppm);
  visitor.visit_duration("update_interval", holdover.update_interval, 1s, kMaxTime);
}

void visit_fields(auto& visitor, SourceUnlock& unlock) {
  visitor.visit_duration("step", unlock.step, -kMaxStep, kMaxStep);
  visitor.visit_number("rate_ppm", unlock.rate_ppm, -1e6, 1e6);
}

void visit_fields(auto& visitor, AdaptiveError& error) {
  visitor.visit_choice("edge", error.edge, {"earliest", "latest"});
  visitor.visit_number("fraction", error.fraction, 0, 10);
}

void visit_fields(auto& visitor, Replay& replay) {
  visitor.visit_choice("mode", replay.mode, {"packet", "timestamps"});
}

void visit_fields(auto& visitor, FalseLeap& leap) {
  visitor.visit_choice("flag", leap.flag, {"none", "insert", "delete", "unsynchronized"});
}

void visit_fields(auto& visitor, KissReply& kiss) {
  visitor.visit_choice("code", kiss.code, {"RATE", "DENY", "RSTR"});
}

void visit_fields(auto& visitor, TemperatureStep& step) {
  visitor.visit_number("celsius", step.celsius, -kMaxCelsius, kMaxCelsius, kRequired);
}

void visit_fields(auto& visitor, Restart& restart) {
  visitor.visit_choice("mode", restart.mode, {"crash", "reboot"}, kRequired);
  visitor.visit_choice("disk", restart.disk, {"kept", "empty", "stale", "corrupt"});
}

void visit_fields(auto& visitor, DiskFault& fault) {
  visitor.visit_choice("mode", fault.mode, {"full", "error", "stall"}, kRequired);
}

void visit_fields(auto& visitor, CounterJump& jump) {
  visitor.visit_duration("step", jump.step, -12h, 12h, kRequired);
}

void visit_fields(auto& visitor, FrequencyStep& step) {
  visitor.visit_number("ppm", step.ppm, -kMaxFrequencyPpm, kMaxFrequencyPpm, kRequired);
}

void visit_fields(auto& visitor, NicFault& fault) {
  visitor.visit_duration("step", fault.step, -1h, 1h);
  visitor.visit_number("slew_ppm", fault.slew_ppm, -1e5, 1e5);
  visitor.visit_number("timestamp_loss", fault.timestamp_loss, 0, 1);
  visitor.visit_duration("delay_before_latch", fault.delay_before_latch, 0s, 1s);
  visitor.visit_duration("delay_after_latch", fault.delay_after_latch, 0s, 1s);
}

template <typename Kind>
requires std::is_empty_v<Kind>
void visit_fields(auto& /*visitor*/, Kind& /*effect*/) {}

}  // namespace curlew::sim::schema
