#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "merger/slice_set.h"
#include "merger/source_table.h"

namespace curlew {

/// Slice k has the times from k * `length_ns` up to (k + 1) * `length_ns`.
struct SliceGrid {
  std::int64_t length_ns = 0;

  /// Clamps `time_ns` to the range from 0 to kStreamLimit.
  [[nodiscard]] std::int64_t get_slice_index(std::int64_t time_ns) const;
  /// Returns the slices that overlap `interval`.
  [[nodiscard]] SliceRange get_slices(const StreamInterval& interval) const;
  [[nodiscard]] StreamInterval get_interval(std::int64_t slice_index) const {
    return {slice_index * length_ns, (slice_index + 1) * length_ns};
  }

  bool operator==(const SliceGrid&) const = default;
};

/// What an output directory remembers, so that a restart cannot change the meaning of its slices.
struct StreamSettings {
  SliceGrid grid;
  std::int64_t first_slice = 0;
  std::vector<StreamSource> sources;  ///< The lines of the last start, without their locations.
  SourceTable table;
  // Of the last start; 0 if they are unknown.
  std::uint32_t merger_count = 0;
  std::uint32_t copy_count = 0;
  /// The slices before it wait for a peer's table. It is 0 once there is one.
  std::int64_t unconfirmed_end_slice = 0;
  bool is_refilling = false;  ///< As in MergerStatus.
  std::int64_t from_ns = 0;   ///< The --from of the last start, or 0.

  bool operator==(const StreamSettings&) const = default;
};

/// Parses lines of the form "NAME LOCATION [from=TIME] [to=TIME]", and sorts them by name.
[[nodiscard]] Result<std::vector<StreamSource>> parse_source_list(std::string_view text,
                                                                  std::string_view file_name);

/// Refuses another slice length, and the removal of as many mergers as a slice has copies.
[[nodiscard]] Result<> check_settings_change(const StreamSettings& stored,
                                             const StreamSettings& next);

/// Parses Unix nanoseconds or RFC 3339. A number in another unit is an error that names `name`.
[[nodiscard]] Result<std::int64_t> parse_stream_time(std::string_view name, std::string_view text);

}  // namespace curlew
