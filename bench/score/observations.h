#pragma once

#include <cstdint>
#include <optional>

#include "common/units.h"

namespace curlew {

/// An answer that carries a number: its status is synchronized or holdover.
struct ProbeAnswer {
  UnixTime time;
  UnixTime earliest;
  UnixTime latest;
  Rate rate;
  std::optional<double> rate_bound_ppb;  ///< Empty if the time service gives none.
  bool route_compensated = false;        ///< As in Reading.
};

/// What a host records for an event while it is unsynchronized.
struct ProbeEstimate {
  struct Interval {
    UnixTime earliest;
    UnixTime latest;
  };

  UnixTime time;
  std::optional<Interval> wide_interval;  ///< Proved, and of any width.
};

/// One request for the time, with the ground truth at that instant.
struct Probe {
  Duration scenario_time{};
  UnixTime true_time;
  Rate true_rate;
  std::uint32_t liar_count = 0;       ///< How many of the host's servers are lying.
  std::optional<ProbeAnswer> answer;  ///< Empty if the host is unsynchronized.
  /// The most that latest - earliest would be if the liars were silent; empty if unknown.
  std::optional<Duration> honest_width;
  std::optional<ProbeEstimate> estimate;  ///< Only without an answer; empty if the host has none.
};

/// What a daemon reports about a calibration that it saved or loaded.
struct ObservedCalibration {
  std::uint64_t sequence = 0;  ///< Increases with each save.
  std::optional<Rate> rate;    ///< Empty if the host had no rate yet.
  Duration baseline_span{};
};

/// The start of a daemon's process after a crash or a reboot.
struct ObservedRestart {
  Duration scenario_time{};
  bool is_reboot = false;
  bool is_disk_kept = true;
  /// The last calibration on this disk that the host reported as saved. A disk that is replaced
  /// (empty, stale or corrupt) has none until the host reports another save.
  std::optional<ObservedCalibration> last_saved;
};

/// A host's polling during `elapsed`.
struct ObservedTraffic {
  std::int64_t request_count = 0;
  std::int64_t exchange_count = 0;
  std::int64_t path_count = 0;  ///< The number of servers that the host polls.
  Duration elapsed{};
};

/// Stamps that an application took at full rate and that the bench checked. They count toward the
/// bound and monotonic promises, and not toward the probe statistics.
struct CheckedStamps {
  std::int64_t stamp_count = 0;      ///< Answers and wide intervals.
  std::int64_t uncovered_count = 0;  ///< Stamps whose interval excludes true time.
  std::int64_t backward_count = 0;
  std::int64_t oversized_count = 0;  ///< Stamps with a bound over 1 ms.
};

/// How two values of one named metric combine.
enum class MetricMerge : std::uint8_t { kSum, kMax, kMin };

}  // namespace curlew
