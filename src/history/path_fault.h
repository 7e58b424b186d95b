#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "common/field_codec.h"
#include "common/units.h"
#include "host/host_status.h"

namespace curlew {

// The history and the status file store the values of these enumerations: append only.

enum class PathFaultKind : std::uint8_t {
  kDetour,      ///< Every packet takes longer: a longer route, or a queue that stays full.
  kCongestion,  ///< The delay and its variation have both grown.
  kWrongTime,   ///< The server's replies are proved wrong.
  kOutlier,     ///< Its time differs slightly from the other servers', or its path is asymmetric.
  kSilence,     ///< It gives no usable reply.
  /// No time fitted the host's servers, so nothing shows whether this one is right.
  kContradiction,
};
inline constexpr auto kPathFaultKindNames = std::to_array<std::string_view>(
    {"detour", "congestion", "wrong_time", "outlier", "silence", "contradiction"});

/// Forward is from the host to the server.
enum class PathDirection : std::uint8_t { kUnknown, kForward, kReverse };
inline constexpr auto kPathDirectionNames =
    std::to_array<std::string_view>({"unknown", "forward", "reverse"});

[[nodiscard]] constexpr std::string_view get_name(PathFaultKind kind) {
  return kPathFaultKindNames.at(static_cast<std::size_t>(kind));
}

[[nodiscard]] constexpr std::string_view get_name(PathDirection direction) {
  return kPathDirectionNames.at(static_cast<std::size_t>(direction));
}

[[nodiscard]] constexpr bool is_delay(PathFaultKind kind) {
  return kind <= PathFaultKind::kCongestion;
}

/// Whether the history stores faults of `kind`. The others follow from its verdicts.
[[nodiscard]] constexpr bool is_stored_in_history(PathFaultKind kind) {
  return is_delay(kind) || kind == PathFaultKind::kContradiction;
}

/// Returns the fault that `verdict` shows, if any.
[[nodiscard]] constexpr std::optional<PathFaultKind> find_fault_kind(ServerVerdict verdict) {
  switch (verdict) {
    case ServerVerdict::kFalseticker:
    case ServerVerdict::kSelfContradictory:
      return PathFaultKind::kWrongTime;
    case ServerVerdict::kOutlier:
      return PathFaultKind::kOutlier;
    case ServerVerdict::kSilent:
    case ServerVerdict::kInvalidReplies:
    case ServerVerdict::kKissCode:
      return PathFaultKind::kSilence;
    default:
      return std::nullopt;
  }
}

/// A server that is outvoted this soon after a contradiction may be the only honest one.
inline constexpr Duration kMaxContradictionVerdictDelay = std::chrono::minutes{1};

/// What one host has found wrong with one server, or with the path to it.
struct PathFault {
  PathFaultKind kind{};
  /// These two describe only a detour or congestion.
  PathDirection direction{};
  Duration delay_increase{};
  /// The time since the fault began.
  Duration age{};

  bool operator==(const PathFault&) const = default;
};

void visit_fields(MaybeConst<PathFault> auto& fault, auto& visitor) {
  visitor(fault.kind, fault.direction, fault.delay_increase, fault.age);
}

/// The base of each format that stores a PathFault.
struct PathFaultFormat : FixedWidthFormat {
  static bool is_defined(PathFaultKind kind) { return kind <= PathFaultKind::kContradiction; }
  static bool is_defined(PathDirection direction) { return direction <= PathDirection::kReverse; }
};

}  // namespace curlew
