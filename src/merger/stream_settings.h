#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/units.h"
#include "merger/slice_set.h"
#include "stamp_source/source_listing.h"

namespace curlew {

/// Stands for "no limit", as a time and as a slice index. Sums of two such values do not overflow.
inline constexpr std::int64_t kStreamLimit = (std::int64_t{1} << 62) - 1;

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

/// One line of the sources file.
struct StreamSource {
  std::string name;
  std::string location;
  StreamInterval lifetime{0, kStreamLimit};  ///< The source belongs to the slices that overlap it.

  bool operator==(const StreamSource&) const = default;
};

/// What an output directory remembers, so that a restart cannot change the meaning of its slices.
struct StreamSettings {
  SliceGrid grid;
  std::int64_t first_slice = 0;
  std::vector<StreamSource> sources;  ///< Without their locations.

  bool operator==(const StreamSettings&) const = default;
};

/// Parses lines of the form "NAME LOCATION [from=TIME] [to=TIME]", and sorts them by name.
[[nodiscard]] Result<std::vector<StreamSource>> parse_source_list(std::string_view text,
                                                                  std::string_view file_name);

/// Refuses a change after which a slice would lack a source without saying so: another slice
/// length, a new source without `from`, or the removal of a source that had no `to`.
[[nodiscard]] Result<> check_settings_change(const StreamSettings& stored,
                                             const StreamSettings& next);

/// Returns the `peer_sources` that the sorted `own_sources` lack, or have with another lifetime.
[[nodiscard]] std::vector<StreamSource> list_differing_sources(
    const std::vector<StreamSource>& own_sources, std::vector<StreamSource> peer_sources);

/// Parses Unix nanoseconds or RFC 3339. A number in another unit is an error that names `name`.
[[nodiscard]] Result<std::int64_t> parse_stream_time(std::string_view name, std::string_view text);

}  // namespace curlew
