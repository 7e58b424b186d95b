#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/units.h"
#include "estimator/bound/interval.h"
#include "host/holdover_evidence.h"
#include "ntp/client_association.h"

namespace curlew {

/// NTP's header has root distances in steps of 2^-16 s, and a server may truncate to zero.
inline constexpr Duration kRootDistanceResolution{15'259};

/// Combines one server's advertised root distance with the operator's `max_error`.
///
/// `max_error` describes a healthy server, so it replaces only the root distance that the server
/// advertises while its reference updates it on time. Growth beyond that, as in holdover, still
/// widens the bound. See journal/server-error-limit.md.
class ServerErrorLimit {
 public:
  /// The arguments are earlier results of get_healthy_distance() and get_evidence().
  explicit ServerErrorLimit(std::optional<Duration> healthy_distance = std::nullopt,
                            const HoldoverEvidence& evidence = {});

  /// Records a reply, and returns the largest error of its timestamps if the server is honest.
  [[nodiscard]] Duration limit_error(const Measurement& measurement,
                                     std::optional<Duration> max_error, CounterTime now) {
    const Duration distance = measurement.has_fine_root_distance
                                  ? measurement.root_distance
                                  : std::max(measurement.root_distance, kRootDistanceResolution);
    // The chrony feed adds an error that no healthy state of the server removes.
    return max_error && !measurement.is_fed_by_curlew
               ? apply_max_error(measurement, distance, *max_error, now)
               : distance;
  }

  /// Returns the lowest root distance of a server that has shown an update from its reference.
  [[nodiscard]] std::optional<Duration> get_healthy_distance() const { return healthy_distance_; }

  [[nodiscard]] const HoldoverEvidence& get_evidence() const { return evidence_; }

  /// Returns whether a host that restored the evidence of the last call would now use too low an
  /// error for an orphan or for a constant root distance, or no useful one.
  [[nodiscard]] bool take_evidence_change() { return std::exchange(has_new_evidence_, false); }

 private:
  /// The replies of one resolution. Rounding makes those of two resolutions incomparable.
  struct Series {
    std::optional<Duration> last_distance;
    Duration last_increase{};
    /// Of the root distances since the last update of the reference timestamp.
    std::optional<Interval<Duration>> range;
  };

  struct FirstReply {
    CounterTime counter;
    UnixTime server_receive;
  };

  /// Orders later replies against one whose root distance was recorded.
  struct RecordedReply {
    UnixTime server_receive;
    std::uint64_t counter_receive = 0;
  };

  static constexpr std::size_t kPeakCount = 4;

  [[nodiscard]] Duration apply_max_error(const Measurement& measurement, Duration distance,
                                         Duration max_error, CounterTime now);
  /// Sets `has_varied` if the reply differs from `baseline`, and fills the unset values of that.
  void record_variation(const Measurement& measurement, Duration distance, bool has_reference,
                        HeaderBaseline& baseline);
  void record_distance(const Measurement& measurement, Duration distance, bool has_reference,
                       HeaderBaseline& baseline);
  /// Returns the error that a missing or overdue reference timestamp adds to `max_error`.
  [[nodiscard]] Duration record_reference(const Measurement& measurement, HeaderBaseline& baseline);
  /// Call at each update of the reference timestamp.
  void finish_reference_interval(Series& series);
  /// Returns the highest root distance of the healthy server. Requires `healthy_distance_`.
  [[nodiscard]] Duration get_healthy_peak() const;

  std::optional<Duration> healthy_distance_;
  HoldoverEvidence evidence_;

  // The remaining members are not saved, so their initial values must give the largest error.

  /// Coarse, then fine.
  std::array<Series, 2> series_;
  /// Rings of the root distances just before the latest updates, and of their falls.
  std::array<Duration, kPeakCount> peaks_{};
  std::array<Duration, kPeakCount> falls_{};
  std::size_t update_count_ = 0;
  /// `update_count_` when the root distance was last constant between two reference timestamps.
  std::optional<std::size_t> constant_update_count_;
  /// The reference timestamp at its last update.
  std::optional<UnixTime> reference_time_;
  /// The part of that timestamp's age for which growth of the root distance accounts.
  std::int32_t accounted_age_s_ = 0;
  bool is_reference_overdue_ = false;
  std::optional<FirstReply> first_reply_;
  RecordedReply recorded_reply_;
  bool has_new_evidence_ = false;
};

}  // namespace curlew
