#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <vector>

#include "bench/sim/event.h"
#include "common/byte_stream.h"
#include "common/csv.h"

namespace curlew::sim {

/// One-way delays that were measured on a real network, in one series for each server.
class DelayRecording {
 public:
  static constexpr std::size_t kMaxRowCount = 10'000'000;

  /// Reads the columns send_time_s, server_index, forward_us and reverse_us.
  [[nodiscard]] static Result<DelayRecording> read_rows(CsvReader& reader);

  /// Returns the delay in the last row sent at or before `time`, or std::nullopt if that packet was
  /// lost. Time 0 is the recording's first row. Both `time` and `series_index` wrap around.
  [[nodiscard]] std::optional<Duration> find_delay(std::size_t series_index, Direction direction,
                                                   ScenarioTime time) const;

  [[nodiscard]] Duration get_min_delay(std::size_t series_index, Direction direction) const {
    return series_[series_index % series_.size()].min_delays[static_cast<std::size_t>(direction)];
  }

  /// Writes bytes that differ for any two recordings whose delays differ.
  void write_contents(ByteWriter& writer) const;

 private:
  static constexpr Duration kMaxDelay = std::chrono::hours{1};

  struct Row {
    Duration send_time;
    /// By Direction.
    std::array<std::optional<Duration>, 2> delays;
  };

  struct Series {
    /// Ordered by time, and not empty.
    std::vector<Row> rows;
    std::array<Duration, 2> min_delays{kMaxDelay, kMaxDelay};
  };

  DelayRecording() = default;

  std::vector<Series> series_;
  Duration start_time_ = Duration::max();
  Duration period_{};
};

}  // namespace curlew::sim
