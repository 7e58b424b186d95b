#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "history/history_block.h"

namespace curlew {

/// The extension of the file that has the quiet periods of an `.evidence` file's expired blocks.
inline constexpr std::string_view kQuietFileExtension = ".quiet";

/// A witness may have missed a step between two fresh quorums that are further apart.
inline constexpr double kMaxQuorumIntervalNs = 30e9;

/// Summarizes consecutive blocks with fresh quorums and without a step, so that their host remains
/// a witness after they have expired.
struct QuietPeriod {
  CounterRunKey run_key;
  /// The starts of the first and of the last segment with a fresh quorum, and their estimates.
  CounterRange counters;
  std::int64_t begin_time_ns = 0;
  std::int64_t end_time_ns = 0;
  double max_hidden_step_ns = 0;
  /// For each server, its longest route. Unset unless the host accepted it throughout.
  std::vector<std::optional<Duration>> round_trips;

  bool operator==(const QuietPeriod&) const = default;
};

class QuietPeriodFinder {
 public:
  /// Continues `periods`, which an earlier finder has found.
  explicit QuietPeriodFinder(std::vector<QuietPeriod> periods = {})
      : periods_(std::move(periods)) {}

  /// Blocks are added in the order of the history.
  void add_block(const HistoryBlock& block);

  [[nodiscard]] const std::vector<QuietPeriod>& get_periods() const { return periods_; }

 private:
  void add_interval(const Segment& previous, const Segment& segment);

  std::vector<QuietPeriod> periods_;
  // The run of the last block.
  CounterRunKey run_key_;
  CounterTicks end_counter_ = 0;
  /// The end of its last period.
  CounterTicks summarized_counter_ = 0;
  Segment last_fresh_segment_;
  /// As QuietPeriod::round_trips, for the blocks from that segment on.
  std::vector<std::optional<Duration>> round_trips_;
};

/// Omits the oldest periods if there are too many.
[[nodiscard]] Bytes encode_quiet_periods(std::span<const QuietPeriod> periods);
/// Returns std::nullopt if `bytes` are corrupt.
[[nodiscard]] std::optional<std::vector<QuietPeriod>> decode_quiet_periods(ByteView bytes);

/// Returns the periods of the file beside `evidence_path`, or none if it does not exist.
[[nodiscard]] Result<std::vector<QuietPeriod>> read_quiet_periods(
    std::filesystem::path evidence_path);

}  // namespace curlew
