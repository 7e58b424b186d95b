#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/units.h"
#include "curlew/reading.h"
#include "estimator/diagnostics.h"
#include "estimator/estimate.h"
#include "estimator/exchange.h"
#include "host/declaration_state.h"
#include "ntp/reply_status.h"
#include "ptp/ptp_settings.h"

namespace curlew {

/// The bound that the service aims for.
inline constexpr Duration kTargetBound = std::chrono::microseconds{50};

// The history format stores the values of these enumerations: append only.

enum class AlarmKind : std::uint8_t {
  kContradiction,         ///< No time is consistent with the fault model.
  kForwardJump,           ///< The servers are over max_forward_jump ahead of the host's time.
  kBehindServedTime,      ///< The servers are behind time that the host may already have served.
  kCounterDiscontinuity,  ///< The counter stopped, restarted or ran backward.
  kQuorumLost,            ///< The host was synchronized and no longer has a fresh quorum.
  kSaveFailed,
  kSaveStalled,
  kCalibrationRejected,  ///< A state file was unreadable, corrupt or from another machine.
  kOperatorConsent,      ///< The operator accepted a time jump. It ends at once.
  kImplausibleTime,  ///< The first estimate has an implausible date, or too few servers support it.
  kDeclarationDisproved,  ///< The host ignores a path's declared minimum delays.
  kDuplicateServer,       ///< Two configured votes may be one machine, and count once.
};
inline constexpr std::size_t kAlarmKindCount = 12;

/// What keeps the host from a fresh answer with a 50 us bound.
enum class ServiceLimit : std::uint8_t {
  kNone,
  kDistantQuorum,     ///< Answers; a narrower bound needs more servers with a short round trip.
  kHoldover,          ///< Answers, without a fresh quorum.
  kNoQuorum,          ///< Unsynchronized: too few servers answer consistently.
  kBoundTooWide,      ///< Unsynchronized: a quorum answers, but bounds time to more than 1 ms.
  kContradiction,     ///< Unsynchronized: reacquiring after a violation of the fault model.
  kCommitWait,        ///< Unsynchronized for the first milliseconds of a boot.
  kBehindServedTime,  ///< Unsynchronized until time passes the ceiling or the served time.
  kForwardJump,       ///< Unsynchronized until the servers return or the operator consents.
  kLeapSecond,        ///< Unsynchronized during a leap second.
  kImplausibleTime,  ///< Unsynchronized until more servers give a plausible time, or until consent.
  kRootDistance,     ///< Unsynchronized: the errors that the servers advertise exceed the limit.
};
inline constexpr std::size_t kServiceLimitCount = 12;

/// `reading` must have a time.
[[nodiscard]] constexpr ServiceLimit get_answer_limit(const Reading& reading) {
  if (reading.status == ClockStatus::kHoldover) {
    return ServiceLimit::kHoldover;
  }
  return Duration{reading.get_bound_ns()} > kTargetBound ? ServiceLimit::kDistantQuorum
                                                         : ServiceLimit::kNone;
}

/// Whether the operator's consent would end `limit`.
[[nodiscard]] constexpr bool needs_consent(ServiceLimit limit) {
  return limit == ServiceLimit::kForwardJump || limit == ServiceLimit::kBehindServedTime ||
         limit == ServiceLimit::kImplausibleTime;
}

enum class ServerVerdict : std::uint8_t {
  kAccepted,
  kSilent,
  kOutlier,
  kFalseticker,
  kSelfContradictory,
  kInvalidReplies,  ///< It replies, but the replies fail the protocol's checks.
  kKissCode,        ///< It asked the host to poll less often or not at all.
  kDuplicate,       ///< It is another configured server under a second name.
};
inline constexpr std::size_t kServerVerdictCount = 8;

/// Return a snake_case identifier, such as "no_quorum".
[[nodiscard]] std::string_view get_name(AlarmKind kind);
[[nodiscard]] std::string_view get_name(ServiceLimit limit);
[[nodiscard]] std::string_view get_name(ServerVerdict verdict);

/// Return an explanation for operators.
[[nodiscard]] std::string_view get_description(ServiceLimit limit);
[[nodiscard]] std::string_view get_description(ServerVerdict verdict);

struct Alarm {
  AlarmKind kind{};
  /// False when the condition has ended.
  bool is_active = false;
  std::string message;

  bool operator==(const Alarm&) const = default;
};

/// Of a PTP server or a hardware clock, as last reported.
struct GrandmasterStatus {
  std::uint64_t identity = 0;
  std::uint8_t clock_class = 0;
};

struct ServerStatus {
  std::string name;
  ServerVerdict verdict = ServerVerdict::kSilent;
  std::string reason;
  /// Times are UTC.
  SourceDiagnostics diagnostics;
  /// Midpoint of the server's interval minus the host's estimate.
  std::optional<Duration> offset;
  std::optional<Duration> last_exchange_age;
  Duration poll_interval{};
  std::uint64_t request_count = 0;
  std::uint64_t exchange_count = 0;
  std::uint64_t dropped_packet_count = 0;
  ReplyCounts reply_counts{};
  /// Of the last exchange; zero before the first.
  std::uint8_t stratum = 0;
  std::uint32_t reference_id = 0;
  /// Of the last exchange, after `max_error`.
  std::optional<Duration> root_distance;
  MinDelays min_delays;
  /// Servers with the same index are one fault domain.
  std::size_t vote_index = 0;
  DeclarationState declaration_state = DeclarationState::kTrusted;
  SourceKind kind = SourceKind::kNtp;
  std::optional<GrandmasterStatus> grandmaster;

  [[nodiscard]] bool is_declaration_ignored() const {
    return declaration_state != DeclarationState::kTrusted;
  }
};

struct CalibrationSummary {
  std::uint64_t sequence = 0;
  /// Unset if the host had not learned a rate.
  std::optional<Rate> rate;
};

/// The part of the status that costs nothing to read.
struct HostProgress {
  std::uint64_t request_count = 0;
  std::uint64_t exchange_count = 0;
  std::uint64_t dropped_packet_count = 0;
  std::uint64_t failed_save_count = 0;
  /// The calibration that this Host restored.
  std::optional<CalibrationSummary> loaded_calibration;
  /// The last calibration that this Host made durable.
  std::optional<CalibrationSummary> saved_calibration;
  /// The rate of the first estimate that this Host published.
  std::optional<Rate> first_published_rate;
};

struct HostStatus {
  ServiceLimit limit = ServiceLimit::kNoQuorum;
  /// The last published estimate, in UTC; unset while the page says unsynchronized.
  std::optional<Estimate> estimate;
  /// The parts of the causal bound, also while it is too wide for an answer.
  std::optional<BoundTerms> bound_terms;
  std::optional<Rate> local_rate;
  std::optional<Rate> baseline_rate;
  Duration baseline_span{};
  /// Of the polled servers.
  std::size_t vote_count = 0;
  std::size_t tolerated_liar_count = 0;
  std::uint64_t contradiction_count = 0;
  /// The UTC midnight of a leap second that a quorum announces.
  std::optional<UnixTime> pending_leap_time;
  /// 1 if that second is inserted, -1 if it is deleted, 0 if none is pending.
  int pending_leap_direction = 0;
  /// Time since `progress.saved_calibration` became durable.
  std::optional<Duration> last_save_age;
  HostProgress progress;
  std::vector<Alarm> active_alarms;
  /// By server index.
  std::vector<ServerStatus> servers;
};

/// Returns the part of `server.reason` that names a server with the same vote, if it has one.
[[nodiscard]] std::string_view find_shared_vote_reason(const ServerStatus& server);

/// Returns how many votes `servers` have, and why. Empty if each has its own.
[[nodiscard]] std::string describe_shared_votes(std::span<const ServerStatus> servers,
                                                std::size_t tolerated_liar_count);

}  // namespace curlew
