#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/sim/event.h"
#include "bench/sim/random.h"
#include "common/units.h"
#include "estimator/exchange.h"
#include "estimator/route_floors.h"

// The fields and their defaults are the keys of bench/docs/scenarios.md. Every model keeps
// references into its Scenario, which must outlive it, and is deterministic for a seed, host and
// server.

namespace curlew::sim {

class DelayRecording;

/// A value that each host draws uniformly.
struct UniformRange {
  double low = 0;
  double high = 0;
};

struct TemperatureCycle {
  double celsius = 0;
  Duration period{};
};

struct OscillatorSettings {
  UniformRange frequency_error_ppm{-50, 50};
  UniformRange drift_ppm_per_day{-0.05, 0.05};
  double random_walk_ppb = 0.5;
  UniformRange temperature_coefficient_ppm{-0.3, 0.3};
  Duration thermal_time_constant = std::chrono::seconds{120};
  std::vector<TemperatureCycle> temperature_cycles{{2.0, std::chrono::hours{24}},
                                                   {0.5, std::chrono::minutes{20}}};
  double flicker_ppb = 0;
  double jump_ppm = 0;
  Duration jump_interval = std::chrono::minutes{5};
  double dip_ppm = 0;
  Duration dip_interval = std::chrono::minutes{20};
  Duration dip_duration = std::chrono::minutes{4};
  UniformRange load_step_ppm;
  Duration load_time_constant = std::chrono::seconds{15};
};

struct Site {
  std::string name;
  std::size_t host_count = 0;
  /// Further hosts that only load the server queues.
  std::size_t background_host_count = 0;
};

enum class ServerKind : std::uint8_t { kNtp, kRelay, kPtp, kPhc };
/// Which machines of its client sites poll a server.
enum class Pollers : std::uint8_t { kAll, kHosts, kRelays };
enum class ReceiveTimestamp : std::uint8_t { kDequeue, kArrival };

struct Server {
  std::string name;
  std::size_t site_index = 0;
  /// Empty means all sites, or the own site of a relay or a hardware clock.
  std::vector<std::size_t> client_site_indexes;
  Duration error = std::chrono::microseconds{1};
  Duration service_time = std::chrono::microseconds{5};
  bool fine_root_distance = false;
  Duration offset{};
  Duration min_dispersion{};
  /// Added to the min_delay that each host declares for this server.
  MinDelays declaration_error;
  bool interleaved = true;
  Duration transmit_latency{};
  /// Both are in lower case, and empty by default.
  std::string group;
  std::string network;
  ServerKind kind = ServerKind::kNtp;
  Pollers polled_by = Pollers::kAll;
  /// Replaces `client_site_indexes` for the relays, unless it is empty.
  std::vector<std::size_t> relay_client_site_indexes;
  /// Only in a relay fleet: the sites whose hosts load the server.
  std::vector<std::size_t> background_site_indexes;
  /// What the hosts configure for a PTP server or a hardware clock.
  std::optional<Duration> max_error;
  ReceiveTimestamp receive_timestamp = ReceiveTimestamp::kDequeue;
  /// The number of requests that can wait. Unset for an unlimited queue.
  std::optional<std::size_t> buffer_size;

  [[nodiscard]] bool stamps_on_arrival() const {
    return receive_timestamp == ReceiveTimestamp::kArrival;
  }
  [[nodiscard]] bool is_relay() const { return kind == ServerKind::kRelay; }
  [[nodiscard]] bool needs_max_error() const {
    return kind == ServerKind::kPtp || kind == ServerKind::kPhc;
  }
  /// Whether the kind of `event` can affect this kind of source.
  [[nodiscard]] bool is_subject_to(const Event& event) const;
  /// Whether the hosts of the site poll it.
  [[nodiscard]] bool serves_site(std::size_t client_site_index) const;
};

struct Link {
  /// Two elements.
  std::vector<std::size_t> site_indexes;
  Duration delay{};
  double asymmetry = 0.05;
  /// Added to the asymmetry of paths from the first site to the second, and subtracted from that
  /// of paths from the second to the first.
  double asymmetry_bias = 0;
  Duration jitter = std::chrono::microseconds{2};
  double utilization = 0.3;
  Duration queue_mean = std::chrono::microseconds{20};
  double loss = 0.001;
  /// What the hosts declare for each direction. It need not be true.
  std::optional<Duration> min_delay;
  /// The file that replaces the delay and loss model above, if not empty. load_scenario() reads it
  /// into `recording`.
  std::filesystem::path recorded_delays;
  std::shared_ptr<const DelayRecording> recording;
  /// Replaces `min_delay` for the relays.
  std::optional<Duration> relay_min_delay;

  /// Returns the lowest minimum one-way delay that a path can draw.
  [[nodiscard]] Duration get_lowest_delay() const;
  /// Returns the mean one-way delay, with jitter and queueing.
  [[nodiscard]] Duration get_mean_delay() const;
};

/// The settings in which the relays' machines can differ from the hosts.
struct RelaySettings {
  /// Unset for the daemon's default for a relay.
  std::optional<Duration> poll_interval;
  std::optional<std::size_t> tolerated_liars;
  std::size_t dscp = 0;
  bool hardware_timestamps = false;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  Duration duration{};
  Duration warmup{};
  Duration probe_interval = std::chrono::seconds{1};
  UnixTime start_time{std::chrono::seconds{1'800'000'000}};
  Duration poll_interval = std::chrono::seconds{1};
  std::optional<Duration> min_poll_interval;
  std::optional<std::size_t> tolerated_liars;
  RouteFloors route_floors;
  bool durable_ceiling = true;
  Duration load_interval = std::chrono::minutes{10};
  Duration awake_time = std::chrono::milliseconds{1};
  std::size_t dscp = 0;
  std::optional<std::size_t> priority_dscp;
  bool hardware_timestamps = false;
  Duration nic_read_time = std::chrono::microseconds{1};
  OscillatorSettings oscillator;
  std::vector<Site> sites;
  std::vector<Server> servers;
  std::vector<Link> links;
  /// The conditions come first.
  std::vector<Event> events;
  RelaySettings relays;
  /// Only make_relay_fleet() sets these two: the server index of the relay on each host, and the
  /// seed of everything that the relays share with the hosts.
  std::vector<std::size_t> hosted_relay_indexes;
  std::optional<std::uint64_t> world_seed;

  [[nodiscard]] bool has_relays() const;
  [[nodiscard]] bool is_relay_fleet() const { return !hosted_relay_indexes.empty(); }
  /// Returns the host of a relay fleet that runs the relay `server_index`.
  [[nodiscard]] std::size_t find_relay_host(std::size_t server_index) const;
  [[nodiscard]] std::uint64_t get_world_seed() const { return world_seed.value_or(seed); }
  [[nodiscard]] std::size_t get_host_count() const;
  [[nodiscard]] bool has_priority() const { return dscp == priority_dscp; }
  [[nodiscard]] std::size_t get_site_index(std::size_t host_index) const;
  /// Returns the indexes of the servers that the hosts of a site poll, in file order.
  [[nodiscard]] std::vector<std::size_t> get_server_indexes(std::size_t site_index) const;
  /// Returns the first of those servers in each group, so one for each vote.
  [[nodiscard]] std::vector<std::size_t> get_voter_indexes(std::size_t site_index) const;
  /// Returns the index of the first server in the same group, which identifies the group's clock.
  [[nodiscard]] std::size_t get_group_index(std::size_t server_index) const;
  /// Returns null if there is no link. The order of the sites does not matter.
  [[nodiscard]] const Link* find_link(std::size_t site_index, std::size_t other_site_index) const;
  /// Returns what the hosts of a site declare for one of their servers.
  [[nodiscard]] MinDelays get_declared_delays(std::size_t site_index,
                                              std::size_t server_index) const;
  /// Returns f for the hosts of a site.
  [[nodiscard]] std::size_t get_liar_limit(std::size_t site_index) const;
  [[nodiscard]] bool is_host_selected(const Event& event, std::size_t host_index) const;
  [[nodiscard]] bool is_path_selected(const Event& event, std::size_t host_index,
                                      std::size_t server_index) const;
  /// Returns the generator of an element of `events`. Events of other kinds do not affect it.
  [[nodiscard]] Random make_event_stream(const Event& event) const;
};

inline constexpr std::size_t kMaxHostCount = 1'000'000;
inline constexpr Duration kMaxDeclaredDelay = std::chrono::seconds{1};

/// Gives each link without a min_delay one of `share` x its delay, and every server the fine root
/// distance.
[[nodiscard]] Scenario declare_min_delays(Scenario scenario, double share);

/// Converts scenario time to true Unix time, which repeats the second before a leap second.
class TrueClock {
 public:
  explicit TrueClock(const Scenario& scenario);

  [[nodiscard]] UnixTime get_time(ScenarioTime time) const {
    return start_time_ + time - std::chrono::seconds{time >= leap_time_ ? 1 : 0};
  }
  /// Whether honest servers announce a leap second: during the day that it ends.
  [[nodiscard]] bool is_leap_pending(ScenarioTime time) const {
    return time < leap_time_ && time >= leap_time_ - std::chrono::days{1};
  }

 private:
  UnixTime start_time_;
  ScenarioTime leap_time_ = kNever;
};

}  // namespace curlew::sim
