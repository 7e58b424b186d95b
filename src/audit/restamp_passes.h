#pragma once

#include <cstdint>
#include <functional>

#include "audit/history_block.h"
#include "audit/spill_vector.h"
#include "common/result.h"
#include "curlew/reading.h"

// Converts values in bounded memory, however much history lies between them.
namespace curlew {

/// A counter value, or a system time that was rounded down to `resolution_ns`.
struct RestampValue {
  std::int64_t value = 0;
  std::uint32_t resolution_ns = 1;
};

/// A restamper for one range of values.
struct RangeRestamper {
  BlockHandler add_block;
  std::function<Reading(RestampValue)> convert_value;  ///< Thread-safe.
};

struct RestampPlan {
  /// Passes the whole history to its argument, once for each pass.
  std::function<Result<>(const BlockHandler&)> read_blocks;
  /// Returns the value at the end of a block.
  std::function<std::int64_t(const HistoryBlock&)> get_end_value;
  std::function<RangeRestamper(std::int64_t min_value, std::int64_t max_value)> make_restamper;
  /// Limits the history that one pass keeps. The default holds about 12 days.
  std::size_t max_byte_count = std::size_t{192} << 20;
};

/// Returns the answer for `value`, which is the element at `index`. Thread-safe.
using ValueConverter = std::function<Reading(std::size_t index, RestampValue value)>;

/// Reads the history once if the range of `values` fits `plan.max_byte_count`. Otherwise it divides
/// the range, reads the history again for each part that has values, and keeps the answers in
/// TMPDIR.
[[nodiscard]] Result<ValueConverter> prepare_conversion(const SpillVector<RestampValue>& values,
                                                        const RestampPlan& plan);

}  // namespace curlew
