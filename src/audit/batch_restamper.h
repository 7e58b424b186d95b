#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "audit/indexed_history.h"
#include "curlew/reading.h"

namespace curlew {

/// A counter value, or a system time that was rounded down to `resolution_ns`. Not negative.
struct RestampValue {
  std::int64_t value = 0;
  std::uint32_t resolution_ns = 1;
  /// The next three fields are for a packet.
  std::uint32_t interface_index = 0;
  /// The result of CaptureProgress::add_packet().
  std::int64_t preceding_ns = 0;
  /// The result of CaptureReversals::find_following_time().
  std::int64_t following_ns = INT64_MAX;
  /// Unless it is 0, a system time converts only in the boot with this hash_boot_id().
  std::size_t boot_id_hash = 0;
};

/// Converts values in any order, in parallel and in bounded memory, however much history lies
/// between them. It gives no time that later evidence puts in doubt.
class BatchRestamper {
 public:
  /// Each batch reads the history of its values again, so batches should have this length.
  static constexpr std::size_t kBatchLength = std::size_t{1} << 20;

  explicit BatchRestamper(IndexedHistory history);

  /// Returns an answer for each of `values`. The answers are valid until the next call.
  [[nodiscard]] Result<std::span<const Reading>> convert_values(
      std::span<const RestampValue> values);

  /// Returns the estimate and any wide interval for the value with `index` in the last batch, whose
  /// answer has no time. A contradicted one keeps its estimate.
  [[nodiscard]] RecordedTime get_estimate(std::size_t index) const { return estimates_[index]; }

  /// As that of SystemTimeRestamper.
  [[nodiscard]] std::optional<std::string_view> get_slew_warning() const { return slew_warning_; }

 private:
  /// The values of a batch that one restamper converts.
  struct Part {
    ValueRange range;
    std::vector<std::uint32_t> indexes;
    Result<> result;
    std::optional<std::string_view> slew_warning;
  };

  [[nodiscard]] std::vector<Part> divide_batch(std::span<const RestampValue> values) const;
  [[nodiscard]] Result<> convert_part(std::span<const RestampValue> values, Part& part);

  IndexedHistory history_;
  /// The first value of each part but the first, in ascending order.
  std::vector<std::int64_t> boundaries_;
  std::vector<Reading> readings_;
  std::vector<RecordedTime> estimates_;
  std::optional<std::string_view> slew_warning_;
};

}  // namespace curlew
