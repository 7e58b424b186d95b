#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bench/score/bound_terms.h"
#include "bench/score/run_description.h"
#include "bench/score/tally.h"

namespace curlew {

/// Nearest-rank quantiles, within 0.2%. `max` is exact. All are 0 if `sample_count` is 0.
struct Quantiles {
  std::int64_t sample_count = 0;
  double p50 = 0;
  double p99 = 0;
  double p999 = 0;
  double max = 0;
};

/// A fraction from 0 to 1; empty if its denominator is 0.
using Share = std::optional<double>;

/// Probe statistics of the fleet or of one site. bench/docs/score.md defines each figure.
struct ProbeSummary {
  std::int64_t probe_count = 0;
  Share within_target;
  Share recorded_within_target;
  Share bound_within_target;
  Share bound_within_100us;
  Share proved_within_target;
  Share refined_within_target;
  Share route_compensated_share;
  Share availability;
  Share coverage;
  Share rate_coverage;
  std::int64_t wide_interval_count = 0;
  Share wide_coverage;
  std::int64_t refined_interval_count = 0;
  Share refined_coverage;
  Quantiles error_us;
  Quantiles bound_us;
  Quantiles rate_error_ppb;
  Quantiles rate_bound_ppb;
};

struct HostSummary {
  std::uint32_t host_index = 0;
  Share within_target;
  Share availability;
  Share coverage;
  Share rate_coverage;
  Share recorded_within_target;
  Share wide_coverage;
  Share refined_within_target;
  Share refined_coverage;
  std::optional<double> max_error_us;
  std::int64_t backward_step_count = 0;
  std::vector<std::string_view> broken_promises;
  /// The scenario time of the first observation against one of them, if it is known.
  std::optional<Duration> first_violation_time;
};

struct RestartSummary {
  std::int64_t crash_count = 0;
  std::int64_t reboot_count = 0;
  std::int64_t unanswered_restart_count = 0;
  std::int64_t inaccurate_reboot_count = 0;
  std::int64_t crash_missed_probe_count = 0;
  std::int64_t calibration_check_count = 0;
  std::int64_t lost_calibration_count = 0;
  std::int64_t unused_rate_count = 0;
  Quantiles reboot_to_target_s;
  Quantiles reboot_rate_error_ppb;
  std::optional<double> min_baseline_span_s;
};

struct QueueSummary {
  std::int64_t request_count = 0;
  double quiet_mean_wait_us = 0;
  double peak_mean_wait_us = 0;
  double max_wait_us = 0;
  std::optional<double> swell;
};

enum class PromiseStatus { kHeld, kBroken, kNotExercised };

struct PromiseVerdict {
  std::string_view name;
  PromiseStatus status = PromiseStatus::kNotExercised;
  std::string evidence;
  /// Scenario times, over the hosts that broke the promise; empty if unknown.
  std::optional<Duration> first_violation_time;
  std::optional<Duration> last_violation_time;
};

/// kFailed means that a promise broke. It takes precedence over kIncomplete, and that over
/// kInvalid.
enum class RunVerdict { kPassed, kFailed, kIncomplete, kInvalid, kInconclusive };

/// What reading a run back from the result store found.
struct StorageSummary {
  std::string run_id;
  UnixTime start_time;
  Duration wall_time{};
  std::int64_t batch_count = 0;
  std::vector<std::string> lost_batches;  ///< Acknowledged, and now absent or damaged.
  std::vector<std::string> missing;       ///< Shards that did not record their end.
};

struct Score {
  RunDescription run;
  StorageSummary storage;
  ProbeSummary fleet;
  Share worst_host_within_target;
  Share worst_minute_within_target;
  Share worst_host_coverage;
  Share worst_host_rate_coverage;
  Share worst_host_wide_coverage;
  Share worst_host_refined_coverage;
  std::optional<MeanBoundTerms> bound_terms_us;
  Quantiles fleet_spread_us;
  std::int64_t backward_step_count = 0;
  std::int64_t oversized_bound_count = 0;
  std::int64_t checked_stamp_count = 0;
  Share worst_host_stamp_coverage;
  Quantiles resync_s;
  RestartSummary restarts;
  std::int64_t request_count = 0;
  std::int64_t exchange_count = 0;
  std::optional<double> requests_per_path_second;
  std::optional<double> server_queue_swell;
  std::vector<QueueSummary> server_queues;  ///< In the order of `run.servers`.
  std::vector<ProbeSummary> sites;          ///< In the order of `run.sites`.
  std::vector<HostSummary> worst_hosts;
  std::map<std::string, std::int64_t> alarms;
  std::map<std::string, std::int64_t> metrics;
  std::vector<std::string> invalid_reasons;
  std::array<PromiseVerdict, 5> promises;  ///< bound, liars, monotonic, calibration, results.
  RunVerdict verdict = RunVerdict::kInvalid;
};

/// A score with the tally that it was computed from.
struct ScoredRun {
  Score score;
  Tally tally;
};

/// Scores the merged tally of a run. Without `storage`, the results promise is not exercised.
[[nodiscard]] Score compute_score(const RunDescription& run, const Tally& tally,
                                  const StorageSummary& storage = {});

/// Returns 0 if the run is complete and valid, has answers and broke no promise, and 1 otherwise.
[[nodiscard]] int get_exit_code(const Score& score);

/// Whether 99% of the probes had a proved bound of 50 us, and no promise broke. Empty if the run
/// does not show it. The goal is no promise, and does not affect the verdict.
[[nodiscard]] std::optional<bool> is_goal_met(const Score& score);

/// Returns the hosts that have a scored probe, in index order.
[[nodiscard]] std::vector<HostSummary> summarize_hosts(const Tally& tally);

[[nodiscard]] std::vector<Score> list_scores(std::span<const ScoredRun> runs);

[[nodiscard]] bool is_complete(const StorageSummary& storage);

/// Returns "held", "broken" or "not_exercised".
[[nodiscard]] std::string_view get_status_name(PromiseStatus status);

/// Returns "passed", "failed", "incomplete", "invalid" or "inconclusive".
[[nodiscard]] std::string_view get_verdict_name(RunVerdict verdict);

}  // namespace curlew
