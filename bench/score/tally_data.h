#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>

#include "bench/score/accumulators.h"
#include "bench/score/histogram.h"
#include "bench/score/run_description.h"

// The contents of a Tally. The order in each tie_fields() is the stored format of
// bench/docs/store-format.md.
namespace curlew {
namespace accumulators {

/// Counts requests for the time, and the ways in which their answers break the bound promise.
struct BoundChecks {
  Sum request_count;
  Sum answer_count;
  Sum uncovered_count;
  Sum oversized_count;

  static auto tie_fields(auto& self) {
    return std::tie(self.request_count, self.answer_count, self.uncovered_count,
                    self.oversized_count);
  }
};

struct HostCell {
  BoundChecks probes;
  Sum within_target_count;
  Sum bound_within_target_count;
  Sum rate_bound_count;
  Sum rate_uncovered_count;
  Maximum max_error_ns;
  Sum backward_step_count;
  BoundChecks liar_probes;
  BoundChecks stamps;

  static auto tie_fields(auto& self) {
    return std::tie(self.probes, self.within_target_count, self.bound_within_target_count,
                    self.rate_bound_count, self.rate_uncovered_count, self.max_error_ns,
                    self.backward_step_count, self.liar_probes, self.stamps);
  }
};

template <unsigned kPrecisionBits>
struct AnswerHistograms {
  Histogram<kPrecisionBits> error_ns;
  Histogram<kPrecisionBits> bound_ns;
  Histogram<kPrecisionBits> rate_error_ppt;  ///< Parts per trillion.

  static auto tie_fields(auto& self) {
    return std::tie(self.error_ns, self.bound_ns, self.rate_error_ppt);
  }
};

/// Quantiles of the score are within 0.2%.
inline constexpr unsigned kScorePrecisionBits = 8;

/// Quantiles of a time series are within 3.2%, about a pixel on a logarithmic axis.
inline constexpr unsigned kSeriesPrecisionBits = 4;

/// What the bounds of one site's answers prove.
struct ProofCell {
  Sum probe_count;
  Sum bound_within_100us_count;
  Sum route_compensated_count;
  /// Bounds within the target that are not route-compensated.
  Sum proved_within_target_count;
  Histogram<kScorePrecisionBits> rate_bound_ppt;

  static auto tie_fields(auto& self) {
    return std::tie(self.probe_count, self.bound_within_100us_count, self.route_compensated_count,
                    self.proved_within_target_count, self.rate_bound_ppt);
  }
};

/// The scenario times of the first and the last observation of some kind.
struct TimeRange {
  Minimum first_ns;
  Maximum last_ns;

  void add_time(Duration time) {
    first_ns.add_value(time.count());
    last_ns.add_value(time.count());
  }
  [[nodiscard]] bool is_empty() const { return first_ns.value > last_ns.value; }

  static auto tie_fields(auto& self) { return std::tie(self.first_ns, self.last_ns); }
};

struct HostViolations {
  /// Answers under liars that were compared with the honest width, and those that exceeded it.
  Sum width_check_count;
  Sum excess_width_count;
  /// When an observation counted against each promise.
  TimeRange bound;
  TimeRange liars;
  TimeRange monotonic;
  TimeRange calibration;

  static auto tie_fields(auto& self) {
    return std::tie(self.width_check_count, self.excess_width_count, self.bound, self.liars,
                    self.monotonic, self.calibration);
  }
};

struct PeriodBounds {
  BoundChecks probes;
  Sum bound_within_target_count;

  static auto tie_fields(auto& self) {
    return std::tie(self.probes, self.bound_within_target_count);
  }
};

/// What was recorded for probes, with or without an answer.
struct RecordCell {
  Sum probe_count;
  Sum within_target_count;
  /// Intervals of unanswered probes, and those that exclude true time.
  Sum wide_interval_count;
  Sum wide_uncovered_count;

  static auto tie_fields(auto& self) {
    return std::tie(self.probe_count, self.within_target_count, self.wide_interval_count,
                    self.wide_uncovered_count);
  }
};

/// What the history proves about probes afterward.
struct RefinementCell {
  Sum probe_count;
  /// Answers whose refined, proved bound is within the target.
  Sum within_target_count;
  /// Refined intervals of any width, and those that exclude true time.
  Sum interval_count;
  Sum uncovered_count;

  static auto tie_fields(auto& self) {
    return std::tie(self.probe_count, self.within_target_count, self.interval_count,
                    self.uncovered_count);
  }
};

/// The probes of several hosts in a span of time. The errors are signed.
struct SpanCell {
  Sum probe_count;
  Sum within_target_count;
  Minimum min_error_ns;
  Maximum max_error_ns;

  static auto tie_fields(auto& self) {
    return std::tie(self.probe_count, self.within_target_count, self.min_error_ns,
                    self.max_error_ns);
  }
};

struct QueueCell {
  Sum request_count;
  Sum total_wait_ns;
  Maximum max_wait_ns;

  static auto tie_fields(auto& self) {
    return std::tie(self.request_count, self.total_wait_ns, self.max_wait_ns);
  }
};

struct RestartTotals {
  Sum crash_count;
  Sum reboot_count;
  Sum crash_missed_probe_count;
  Sum calibration_check_count;
  Sum lost_calibration_count;
  Sum unused_rate_count;
  Minimum first_failing_host_index;
  Minimum min_baseline_span_ns;
  Histogram<kScorePrecisionBits> resync_ns;
  Histogram<kScorePrecisionBits> reboot_to_target_ns;
  Histogram<kScorePrecisionBits> reboot_rate_error_ppt;

  static auto tie_fields(auto& self) {
    return std::tie(self.crash_count, self.reboot_count, self.crash_missed_probe_count,
                    self.calibration_check_count, self.lost_calibration_count,
                    self.unused_rate_count, self.first_failing_host_index,
                    self.min_baseline_span_ns, self.resync_ns, self.reboot_to_target_ns,
                    self.reboot_rate_error_ppt);
  }
};

struct TrafficTotals {
  Sum request_count;
  Sum exchange_count;
  Sum path_milliseconds;

  static auto tie_fields(auto& self) {
    return std::tie(self.request_count, self.exchange_count, self.path_milliseconds);
  }
};

}  // namespace accumulators

/// Divides the scored part of a run into seconds and into the periods of its time series.
class TimeGrid {
 public:
  explicit TimeGrid(const RunDescription& run)
      : warmup_(run.warmup),
        second_count_(count_scored_seconds(run)),
        period_seconds_(compute_period_seconds(run)) {}

  [[nodiscard]] bool is_scored(Duration scenario_time) const { return scenario_time >= warmup_; }

  /// `scenario_time` must be scored. A time past the end of the run belongs to the last second.
  [[nodiscard]] std::uint32_t find_second_index(Duration scenario_time) const {
    return static_cast<std::uint32_t>(std::min<std::int64_t>(
        (scenario_time - warmup_) / std::chrono::seconds{1}, second_count_ - 1));
  }

  [[nodiscard]] std::size_t find_period_index(std::uint32_t second_index) const {
    return second_index / period_seconds_;
  }

  [[nodiscard]] std::size_t get_second_count() const { return second_count_; }
  [[nodiscard]] std::size_t get_period_seconds() const { return period_seconds_; }
  [[nodiscard]] std::size_t get_period_count() const {
    return find_period_index(second_count_ - 1) + 1;
  }

 private:
  Duration warmup_;
  std::uint32_t second_count_;
  std::uint32_t period_seconds_;
};

/// The sizes of a tally's arrays.
struct TallyLayout {
  TimeGrid grid;
  std::size_t host_count;
  std::size_t site_count;
  std::size_t server_count;

  [[nodiscard]] std::size_t find_site_period(std::size_t site_index,
                                             std::size_t period_index) const {
    return period_index * site_count + site_index;
  }

  [[nodiscard]] std::size_t find_server_period(std::size_t server_index,
                                               std::size_t period_index) const {
    return period_index * server_count + server_index;
  }
};

struct TallyData {
  template <typename Cell>
  using Array = accumulators::CellArray<Cell>;
  using SiteHistograms = accumulators::AnswerHistograms<accumulators::kScorePrecisionBits>;
  using PeriodHistograms = accumulators::AnswerHistograms<accumulators::kSeriesPrecisionBits>;

  TallyLayout layout;
  Array<accumulators::HostCell> hosts{layout.host_count};
  Array<SiteHistograms> sites{layout.site_count};
  Array<accumulators::SpanCell> seconds{layout.grid.get_second_count()};
  Array<PeriodHistograms> periods{layout.grid.get_period_count()};
  Array<accumulators::SpanCell> site_periods{layout.grid.get_period_count() * layout.site_count};
  Array<accumulators::QueueCell> server_periods{layout.grid.get_period_count() *
                                                layout.server_count};
  accumulators::RestartTotals restarts;
  accumulators::TrafficTotals traffic;
  std::map<std::string, accumulators::Sum> alarms;
  std::map<std::string, accumulators::Sum> sum_metrics;
  std::map<std::string, accumulators::Maximum> max_metrics;
  std::map<std::string, accumulators::Minimum> min_metrics;
  std::map<std::string, accumulators::Sum> invalid_reasons;
  Array<accumulators::ProofCell> site_proofs{layout.site_count};
  Array<accumulators::HostViolations> host_violations{layout.host_count};
  Array<accumulators::PeriodBounds> period_bounds{layout.grid.get_period_count()};
  Array<accumulators::RecordCell> host_records{layout.host_count};
  Array<accumulators::RecordCell> period_records{layout.grid.get_period_count()};
  Array<accumulators::RefinementCell> host_refinements{layout.host_count};

  static auto tie_fields(auto& self) {
    return std::tuple_cat(tie_version_3_fields(self), std::tie(self.host_refinements));
  }

  static auto tie_version_3_fields(auto& self) {
    return std::tuple_cat(tie_version_2_fields(self),
                          std::tie(self.host_records, self.period_records));
  }

  static auto tie_version_2_fields(auto& self) {
    return std::tuple_cat(tie_version_1_fields(self),
                          std::tie(self.site_proofs, self.host_violations, self.period_bounds));
  }

  static auto tie_version_1_fields(auto& self) {
    return std::tie(self.hosts, self.sites, self.seconds, self.periods, self.site_periods,
                    self.server_periods, self.restarts, self.traffic, self.alarms, self.sum_metrics,
                    self.max_metrics, self.min_metrics, self.invalid_reasons);
  }
};

}  // namespace curlew
