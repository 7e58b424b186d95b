#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "common/csv.h"
#include "estimator/exchange.h"

namespace curlew {

inline constexpr auto kTraceColumnNames = std::to_array<std::string_view>(
    {"kind", "server", "counter_send", "server_receive_ns", "server_transmit_ns", "counter_receive",
     "root_distance_ns", "min_forward_delay_ns", "min_reverse_delay_ns", "group"});

/// A new daemon starts at `counter`, from the calibration that was saved at `save_counter`.
struct TraceRestart {
  CounterTime counter;
  CounterTime save_counter;

  auto operator<=>(const TraceRestart&) const = default;
};

/// The rows of a trace, in an order that does not depend on their order in the file. Counter values
/// may be negative, and span less than 2^61 ns. Server times and root distances are unchecked.
struct Trace {
  /// In lower case, sorted.
  std::vector<std::string> server_names;
  /// By server index. Servers that share a group in any rows have one vote.
  std::vector<std::size_t> vote_indexes;
  /// Sorted by counter_receive.
  std::vector<Exchange> exchanges;
  /// Sorted.
  std::vector<CounterTime> queries;
  /// Sorted.
  std::vector<TraceRestart> restarts;
  CounterTime min_counter = CounterTime::max();

  [[nodiscard]] std::size_t get_vote_count() const {
    return vote_indexes.empty() ? 0 : std::ranges::max(vote_indexes) + 1;
  }
};

/// Reads the format of docs/reference/replay.md.
[[nodiscard]] Result<Trace> read_trace(CsvReader& reader);

}  // namespace curlew
