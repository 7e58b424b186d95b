#pragma once

#include <string_view>

#include "common/csv.h"

// Identifies the CSV output of `curlewctl restamp` by its header.
namespace curlew {

inline constexpr std::string_view kSystemTimeColumn = "system_time_ns";
inline constexpr std::string_view kPacketColumn = "packet";

/// The counter values of such rows are estimates.
[[nodiscard]] inline bool has_restamped_system_times(const CsvReader& reader) {
  return reader.has_column(kSystemTimeColumn) && reader.has_column("rate_bound_ppb");
}

/// Such rows lack the interface and the timestamp resolution of their packets.
[[nodiscard]] inline bool has_restamped_packets(const CsvReader& reader) {
  return has_restamped_system_times(reader) && reader.has_column(kPacketColumn);
}

}  // namespace curlew
