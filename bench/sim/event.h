#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/units.h"

// The fields of these types are the keys of bench/docs/events.md.

namespace curlew::sim {

/// True time since the start of the scenario. It has no leap seconds.
using ScenarioTime = Duration;

inline constexpr ScenarioTime kNever = ScenarioTime::max();

/// Forward is host to server. kEither is one direction, drawn for each DelayScope.
enum class Direction : std::uint8_t { kForward, kReverse, kBoth, kEither };
enum class QueueDistribution : std::uint8_t { kExponential, kPareto };
enum class LatencyDistribution : std::uint8_t { kLognormal, kGaussian, kUniform, kTimer };
/// The paths that share a queue, or a value that is drawn from a range.
enum class DelayScope : std::uint8_t { kHost, kLink, kHostLink, kServer, kPath };
enum class LoadSelector : std::uint8_t { kAny, kBusy, kIdle };
enum class LinkSelector : std::uint8_t { kAll, kLocal, kRemote };
enum class Balancing : std::uint8_t { kFlow, kPacket };
enum class RestartMode : std::uint8_t { kCrash, kReboot };
enum class DiskState : std::uint8_t { kKept, kEmpty, kStale, kCorrupt };
enum class DiskFaultMode : std::uint8_t { kFull, kError, kStall };
enum class BoundEdge : std::uint8_t { kEarliest, kLatest };
enum class ReplayMode : std::uint8_t { kPacket, kTimestamps };
/// In the order of NTP's leap indicator values.
enum class LeapFlag : std::uint8_t { kNone, kInsert, kDelete, kUnsynchronized };
enum class KissCode : std::uint8_t { kRate, kDeny, kRestrict };

[[nodiscard]] constexpr bool includes_direction(Direction selector, Direction direction) {
  return selector == Direction::kBoth || selector == direction;
}

struct DurationRange {
  Duration low{};
  Duration high{};
};

struct RouteChange {
  Duration forward{};
  Duration reverse{};
};

struct Congestion {
  Direction direction = Direction::kBoth;
  double utilization = 0;
  Duration queue_mean{};
  QueueDistribution distribution = QueueDistribution::kExponential;
  Duration standing{};
  Duration ramp{};
  std::optional<Duration> fill;
  std::optional<Duration> drain;

  [[nodiscard]] Duration get_fill_time() const { return fill.value_or(ramp); }
  [[nodiscard]] Duration get_drain_time() const { return drain.value_or(ramp); }
};

/// Which packets meet a delay, and which of them share its state.
struct DelayPlacement {
  Direction direction = Direction::kBoth;
  DelayScope scope = DelayScope::kHost;
  LoadSelector load = LoadSelector::kAny;
};

/// A queue whose length follows a load that is correlated in time.
struct CorrelatedQueue {
  DelayPlacement placement;
  DurationRange scale;
  double utilization = 0.5;
  double spectral_exponent = 1;
  Duration correlation_time = std::chrono::hours{1};
  double spread = 0.25;
};

/// The sawtooth of a bulk flow that fills a buffer until it loses a packet.
struct TcpFlow {
  DelayPlacement placement;
  DurationRange buffer;
  DurationRange period;
  double min_fill = 0.2;
};

struct Multipath {
  DelayPlacement placement;
  DurationRange extra_delay;
  std::size_t member_count = 4;
  Balancing balancing = Balancing::kFlow;
  std::optional<Duration> rehash_interval;
};

/// An independent delay for each packet, which need not have a sharp minimum.
struct Latency {
  DelayPlacement placement;
  DurationRange delay;
  LatencyDistribution distribution = LatencyDistribution::kLognormal;
  double spread = 0;
  double probability = 1;
  std::optional<Duration> decay_time;
  std::optional<Duration> buffer;
  /// The measured 15 us of an idle host less the measured 12.6 us that a second packet saves.
  Duration awake_delay{2'400};

  /// Whether the packet waits in the host, between its NIC and its software timestamp.
  [[nodiscard]] bool is_in_host() const { return placement.scope == DelayScope::kHost && !buffer; }
  /// Whether `awake_delay` applies. The other distributions model interrupt coalescing.
  [[nodiscard]] bool is_wakeup() const {
    return is_in_host() && (distribution == LatencyDistribution::kLognormal ||
                            distribution == LatencyDistribution::kGaussian);
  }
};

struct Loss {
  double probability = 0;
  Direction direction = Direction::kBoth;
};

struct Duplicate {
  double probability = 0;
};

struct PollLockstep {
  Duration window{};
};

struct ServerError {
  Duration step{};
  /// The rate at which `step` returns to zero.
  double slew_ppm = 0;
  double rate_ppm = 0;
  std::optional<Duration> limit;
  Duration amplitude{};
  std::optional<Duration> period;
  Duration noise{};
  /// Replaces the advertised root dispersion.
  std::optional<Duration> dispersion;
};

/// The server's error is `fraction` of the distance from true time to an edge of the host's bound.
struct AdaptiveError {
  BoundEdge edge = BoundEdge::kLatest;
  double fraction = 1;
};

/// The server shifts its timestamps so that the one-way delays appear to change by these amounts.
struct FakeDelay {
  Duration forward{};
  Duration reverse{};
};

struct Replay {
  ReplayMode mode = ReplayMode::kPacket;
};

struct FalseLeap {
  LeapFlag flag = LeapFlag::kInsert;
};

struct KissReply {
  KissCode code = KissCode::kRate;
};

struct ServerOutage {};

/// An honest server's clock runs free, and its root dispersion grows to cover the error.
struct ServerHoldover {
  double dispersion_rate_ppm = 0;
  double drift_ppm = 0;
  std::optional<Duration> update_interval;
};

/// A PTP server or a hardware clock loses its reference, says so, and drifts.
struct SourceUnlock {
  Duration step{};
  double rate_ppm = 0;
};

struct TemperatureStep {
  double celsius = 0;
};

struct Restart {
  RestartMode mode = RestartMode::kCrash;
  DiskState disk = DiskState::kKept;
};

struct Pause {};

struct DiskFault {
  DiskFaultMode mode = DiskFaultMode::kFull;
};

/// The machine and its counter stop, and the host gets no evidence of it.
struct Freeze {};

/// Like Freeze, but the kernel reports the elapsed time afterwards.
struct Suspend {};

struct CounterJump {
  Duration step{};
};

struct FrequencyStep {
  double ppm = 0;
};

/// The step and the slew of the NIC's clock last after the event has ended.
struct NicFault {
  Duration step{};
  double slew_ppm = 0;
  double timestamp_loss = 0;
  Duration delay_before_latch{};
  Duration delay_after_latch{};
};

/// UTC inserts a second, which honest servers announce.
struct LeapSecond {};

using Effect = std::variant<RouteChange, Congestion, Loss, Duplicate, PollLockstep, ServerError,
                            AdaptiveError, FakeDelay, Replay, FalseLeap, KissReply, ServerOutage,
                            TemperatureStep, Restart, Pause, DiskFault, Freeze, Suspend,
                            CounterJump, FrequencyStep, LeapSecond, CorrelatedQueue, TcpFlow,
                            Multipath, Latency, ServerHoldover, NicFault, SourceUnlock>;

/// Both ends are inclusive.
struct HostRange {
  std::size_t first = 0;
  std::size_t last = 0;

  [[nodiscard]] bool contains_host(std::size_t host_index) const {
    return host_index >= first && host_index <= last;
  }
  [[nodiscard]] std::size_t get_host_count() const { return last - first + 1; }
};

/// The interval [start, end).
struct TimeSpan {
  ScenarioTime start{};
  ScenarioTime end{};

  [[nodiscard]] bool contains_time(ScenarioTime time) const { return time >= start && time < end; }
};

/// Whether `selector` is empty, which selects everything, or contains `index`.
[[nodiscard]] bool selects_index(const std::vector<std::size_t>& selector, std::size_t index);

struct Event {
  Effect effect;
  ScenarioTime at{};
  std::optional<Duration> duration;
  std::optional<Duration> every;
  std::size_t count = 1;
  std::vector<std::size_t> site_indexes;
  std::optional<HostRange> hosts;
  std::vector<std::size_t> server_indexes;
  LinkSelector links = LinkSelector::kAll;
  /// From a [[condition]] table: it lasts for the whole run, and is not listed as a fault.
  bool is_condition = false;
  /// Server indexes. If there are any, the event selects the machines of these relays and no host.
  std::vector<std::size_t> relay_indexes;

  template <typename... Kinds>
  [[nodiscard]] bool has_kind() const {
    return (std::holds_alternative<Kinds>(effect) || ...);
  }
  /// Whether the selected servers count as liars while the event is active.
  [[nodiscard]] bool is_lie() const {
    return has_kind<ServerError, AdaptiveError, FakeDelay, Replay, FalseLeap, KissReply>();
  }
  /// Whether the effect delays, drops or repeats packets.
  [[nodiscard]] bool is_network_effect() const {
    return has_kind<RouteChange, Congestion, Loss, Duplicate>() || find_placement() != nullptr;
  }
  /// Whether the effect is a queue that packets with priority skip.
  [[nodiscard]] bool is_shared_queue() const {
    return has_kind<Congestion, CorrelatedQueue, TcpFlow>();
  }
  [[nodiscard]] bool is_host_latency() const {
    return has_kind<Latency>() && std::get<Latency>(effect).is_in_host();
  }
  [[nodiscard]] bool requires_duration() const {
    return has_kind<Restart, Pause, Freeze, Suspend>();
  }
  [[nodiscard]] bool is_instantaneous() const { return has_kind<CounterJump, LeapSecond>(); }
  /// Returns null if the effect has no DelayPlacement.
  [[nodiscard]] const DelayPlacement* find_placement() const;
  [[nodiscard]] bool selects_site(std::size_t site_index) const;
  [[nodiscard]] bool selects_server(std::size_t server_index) const;
  /// `index` is less than `count`. Without a duration the end is kNever.
  [[nodiscard]] TimeSpan get_occurrence(std::size_t index) const;
  /// Returns the number of occurrences that start at or before `time`.
  [[nodiscard]] std::size_t count_started_occurrences(ScenarioTime time) const;
};

}  // namespace curlew::sim
