#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "bench/score/observations.h"
#include "bench/score/run_description.h"

namespace curlew {

struct TallyData;
struct TallyLayout;

/// Accumulates observations of any hosts at any times of one run; HostScorer adds the probes and
/// restarts. It holds only integer sums, minima and maxima, so the score does not depend on how
/// observations are divided among tallies or on the order of merges.
/// Not thread-safe: use one per thread. It grows to a few megabytes, so do not use one per host.
class Tally {
 public:
  explicit Tally(const RunDescription& run);
  Tally(const Tally& other);
  Tally(Tally&& other) noexcept;
  Tally& operator=(Tally other) noexcept;
  ~Tally();

  /// Records the time that one request waited before its service began. Ignores the warmup.
  void record_queue_wait(std::uint32_t server_index, Duration scenario_time, Duration wait);

  void record_traffic(const ObservedTraffic& traffic);
  void record_checked_stamps(std::uint32_t host_index, const CheckedStamps& stamps);
  void record_alarm(const std::string& kind, std::int64_t alarm_count = 1);

  /// Records a figure that the score lists under "metrics". `name` ends with its unit, as in
  /// "max_merge_inversion_ns", and always comes with the same `merge`.
  void record_metric(const std::string& name, std::int64_t value, MetricMerge merge);

  /// Marks the run as invalid, so that it cannot pass: the bench itself failed to keep up.
  void record_invalid_reason(const std::string& reason);

  /// Adds the observations of `other`, which must belong to the same run.
  void merge_from(const Tally& other);

  /// Returns the observations so far, and leaves this tally empty.
  [[nodiscard]] Tally take_observations();

  [[nodiscard]] TallyData& get_data() { return *data_; }
  [[nodiscard]] const TallyData& get_data() const { return *data_; }

 private:
  explicit Tally(const TallyLayout& layout);

  std::unique_ptr<TallyData> data_;
};

}  // namespace curlew
