#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>

#include "apps/curlewctl/advice/bound_diagnosis.h"
#include "daemon/status_file.h"
#include "daemon/system_offset.h"

namespace curlew {

enum class ServiceState : std::uint8_t {
  kServing,
  kUnsynchronized,
  kNeverSynchronized,
  kStopped,
  kAbsent,
  kUnresponsive,
};

struct ServiceStateTraits {
  std::string_view name;
  int exit_code;
  std::string_view description;
};

/// Indexed by ServiceState. Exit codes 1 and 2 are those of a failure and of bad input.
inline constexpr auto kServiceStates = std::to_array<ServiceStateTraits>({
    {"serving", 0, "curlewd is serving time"},
    {"unsynchronized", 3, "curlewd is running but has lost synchronization"},
    {"never_synchronized", 4, "curlewd is running but has never synchronized"},
    {"stopped", 5, "curlewd has stopped"},
    {"absent", 6, "no curlewd has started in the runtime directory"},
    {"unresponsive", 7, "the curlewd process exists but is paused or hung"},
});

/// Terms that add up to the current error bound.
struct BoundComposition {
  /// One-way delay beyond the declared minimum, queueing included.
  Duration path_delay{};
  /// The server with the narrowest interval beyond the tolerated liars.
  std::string limiting_server;
  /// The root distance of the deciding servers.
  Duration server_error{};
  /// Growth at the rate's bound since the deciding exchanges.
  Duration drift{};
  /// Distance from the served time to the midpoint of the interval.
  Duration midpoint_offset{};
};

/// The daemon's status and the page's answer at one instant.
struct ServiceSnapshot {
  std::filesystem::path runtime_directory;
  ServiceState state = ServiceState::kAbsent;
  DaemonReport report;
  /// Time since the daemon wrote `report.status`.
  Duration status_age{};
  /// The page can still give a time after the daemon has stopped.
  Reading reading;
  /// Set if `reading` has a time; positive when the system clock is behind.
  std::optional<Duration> system_offset;
  std::optional<BoundComposition> bound_composition;
  /// Set while the width of the bound is the limit of a running daemon.
  std::optional<BoundDiagnosis> diagnosis;

  [[nodiscard]] const ServiceStateTraits& get_state_traits() const {
    return kServiceStates[static_cast<std::size_t>(state)];
  }
  [[nodiscard]] bool is_daemon_running() const { return report.liveness == Liveness::kRunning; }

  /// Returns one line with the state and, if the daemon reports one, its cause.
  [[nodiscard]] std::string describe_state() const;
};

/// Returns "NAME: error" for each server whose lookup, socket or authentication fails.
[[nodiscard]] std::vector<std::string> list_server_errors(const DaemonStatus& status);

/// Returns the requests per second to all servers, at their current poll intervals.
[[nodiscard]] double compute_request_rate_hz(const HostStatus& host);

/// The ages in the returned status are relative to the time of this call.
[[nodiscard]] Result<ServiceSnapshot> take_service_snapshot(
    const std::filesystem::path& runtime_directory);

}  // namespace curlew
