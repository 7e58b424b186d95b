#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "common/field_codec.h"
#include "common/result.h"
#include "common/units.h"
#include "estimator/estimator.h"
#include "estimator/server_error.h"
#include "host/counter_identity.h"
#include "host/declaration_state.h"
#include "host/exchange_terms.h"
#include "host/identity/server_identity.h"

namespace curlew {

/// Far above the size of a calibration with kMaxServerCount servers.
inline constexpr std::size_t kMaxCalibrationSize = std::size_t{4} << 20;

void visit_fields(MaybeConst<OscillatorEnvelope> auto& envelope, auto& visitor) {
  visitor(envelope.max_nominal_error, envelope.max_baseline_deviation,
          envelope.rate_change_limit_ppb_per_s);
}

/// Relates the estimator's continuous time scale to UTC.
struct LeapState {
  /// Continuous time minus UTC before `leap_time`.
  Duration offset{};
  /// The UTC midnight of the leap second that a quorum announced. If none is pending, the first
  /// month end at which no quorum has denied one, or zero while the host has no time.
  UnixTime leap_time;
  /// 1 for an inserted second, -1 for a deleted one, 0 if none is pending.
  int direction = 0;

  /// Returns the continuous time from which an undecided leap second makes UTC unknown.
  [[nodiscard]] std::optional<UnixTime> get_expiry_time() const {
    if (direction != 0 || leap_time == UnixTime{}) {
      return std::nullopt;
    }
    return leap_time + offset - std::chrono::seconds{1};
  }

  bool operator==(const LeapState&) const = default;
};

/// A time on the continuous scale at a counter value.
struct TimeAnchor {
  CounterTime counter;
  UnixTime time;

  bool operator==(const TimeAnchor&) const = default;
};

/// Each field changes whenever an event makes that part of all earlier saves invalid. The values
/// are counter ticks, which only have to differ.
struct StateEpochs {
  std::uint64_t bound = 0;
  std::uint64_t rate = 0;

  bool operator==(const StateEpochs&) const = default;
};

struct SavedServer {
  ServerIdentity identity;
  MinDelays min_delays;
  std::optional<Duration> max_error;
  DeclarationState declaration_state = DeclarationState::kTrusted;
  /// Of `max_error`. Versions before 6 lack it.
  HealthyState healthy_state;
  /// Releases before 0.7.0 did not store them, and an upgrade takes them as unchanged.
  std::optional<ExchangeTerms> terms;
  /// Whether its last exchange agreed with the saved bound. Only a calibration's record sets it.
  bool is_accepted = false;

  bool operator==(const SavedServer&) const = default;
};

/// Everything that a host keeps across a restart. docs/reference/calibration-file.md specifies the
/// encoding.
struct Calibration {
  /// Increases with each save, across restarts too.
  std::uint64_t sequence = 0;
  CounterIdentity counter_identity;
  CounterTime saved_counter;
  /// By the server index of `estimator_state`.
  std::vector<SavedServer> servers;
  /// Suspect or disproved declarations that `servers` lacks; see select_distrusted_servers().
  std::vector<SavedServer> distrusted_servers;
  std::uint8_t tolerated_liar_count = 0;
  /// Unset in version 1.
  std::optional<OscillatorEnvelope> envelope;
  /// Unset before release 0.7.0.
  std::optional<RouteFloors> route_floors;
  /// The local rate at the time of the save, for reports.
  std::optional<Rate> rate;
  /// The same rate, relative to the nominal frequency of `counter_identity`. A release that cannot
  /// read `estimator_state` resumes from it. Unset before version 6.
  std::optional<Rate> estimator_rate;
  /// The last answer, which is the reference for jumps.
  std::optional<TimeAnchor> anchor;
  /// After a reboot, no time at or below this value of the continuous scale is served.
  UnixTime ceiling;
  /// The ceiling of an earlier page, while time has not passed it; otherwise zero.
  UnixTime inherited_ceiling;
  LeapState leap_state;
  /// See LeapTracker::has_final_denial(). Requires that `leap_state.direction` is 0.
  bool has_final_denial = false;
  /// Whether there has been no bound since a contradiction.
  bool is_contradicted = false;
  /// Whether the bound in `estimator_state` gets kUntraceableFlag.
  bool is_untraceable = false;
  /// Whether the system clock at the start agreed with the first answer.
  bool has_accurate_system_clock = false;
  /// The sum of the forward jumps that the host has followed and some server may not have made.
  Duration disputed_jump{};
  /// Unset before release 0.7.0.
  std::optional<StateEpochs> epochs;
  /// Output of Estimator::save_state().
  Bytes estimator_state;
  /// Of the file that was read. The encoder always writes kCalibrationVersion.
  std::uint32_t format_version = kCalibrationVersion;
  /// Whether `estimator_state` is from an earlier save, whose counter values and bound are invalid.
  /// Only CeilingFile sets it, and no file stores it.
  bool has_outdated_state = false;

  bool operator==(const Calibration&) const = default;
};

/// Returns the fields by which a later start recognizes each declaration that is not trusted.
[[nodiscard]] std::vector<SavedServer> select_distrusted_servers(
    const std::vector<SavedServer>& servers);

/// Replaces the contents of `output`, reusing its capacity. If `estimator` is set, it writes its
/// state directly to `output`, in place of `calibration.estimator_state`.
void encode_calibration(const Calibration& calibration, Bytes& output,
                        const Estimator* estimator = nullptr);

/// Accepts any bytes, and the versions of later releases. The error message names the cause and has
/// no location.
[[nodiscard]] Result<Calibration> decode_calibration(ByteView bytes);

}  // namespace curlew
