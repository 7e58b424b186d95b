#pragma once

#include <cstdint>
#include <string>

namespace curlew {

/// The position of a file in a rotated series.
struct SeriesPosition {
  std::string series_name;
  std::uint64_t index = 0;
  /// A name from dumpcap or editcap, which reuse the numbers at each start. dumpcap counts from 1.
  bool is_dated = false;
};

/// tcpdump -C writes NAME, NAME1, NAME2 and so on; with -W it starts at NAME0 and pads the numbers.
/// dumpcap and editcap write STEM_00001_DATE.EXTENSION or STEM_DATE_00001.EXTENSION. NAME can end
/// with digits, so this looks for the first file of the series beside `path`.
[[nodiscard]] SeriesPosition parse_capture_name(const std::string& path);

}  // namespace curlew
