#pragma once

#include <string_view>

#include "common/csv.h"

// Identifies the CSV output of `curlewctl restamp` by its header.
namespace curlew {

inline constexpr std::string_view kSystemTimeColumn = "system_time_ns";
inline constexpr std::string_view kPacketColumn = "packet";
/// Ends the output for a CSV input whose own columns would make it look like that for a capture.
inline constexpr std::string_view kInputFormatColumn = "restamped_from";
inline constexpr std::string_view kCsvInputFormat = "csv";

/// The counter values of such rows are estimates.
[[nodiscard]] inline bool has_restamped_system_times(const CsvReader& reader) {
  return reader.has_column(kSystemTimeColumn) && reader.has_column("rate_bound_ppb");
}

[[nodiscard]] inline bool has_capture_columns(const CsvReader& reader) {
  return reader.has_column(kPacketColumn) && reader.has_column(kSystemTimeColumn) &&
         !reader.has_column(kInputFormatColumn);
}

/// Such rows lack the interface and the timestamp resolution of their packets.
[[nodiscard]] inline bool has_restamped_packets(const CsvReader& reader) {
  return has_restamped_system_times(reader) && has_capture_columns(reader);
}

}  // namespace curlew
