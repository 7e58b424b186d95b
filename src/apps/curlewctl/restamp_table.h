#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "audit/batch_restamper.h"
#include "audit/clock_step_index.h"
#include "audit/spill_vector.h"
#include "common/csv.h"
#include "curlew/reading.h"
#include "stream/mixed_clock_detector.h"

namespace curlew {

/// The input of restamp: for each row, the value to convert and the fields to carry to the output.
/// A large table is kept in temporary files.
class RestampTable {
 public:
  static constexpr std::string_view kBootIdColumn = "boot_id";

  /// `carried_header`, and each row's `carried_fields`, have a comma before each CSV field.
  explicit RestampTable(std::string carried_header) : carried_header_(std::move(carried_header)) {}

  /// Reads all rows, and carries every column except a value column named "counter". Leaves out a
  /// truncated last row. `boot_id` is the boot whose values convert. The default is each row's own
  /// for system times, and the first one that a row names for counter values.
  [[nodiscard]] static Result<RestampTable> read_csv(CsvReader& reader,
                                                     std::string_view value_column,
                                                     const std::optional<std::string>& boot_id);

  void add_row(RestampValue value, std::string_view carried_fields);
  /// As add_row(), and keeps what the order of the packets shows about steps of the system clock.
  void add_packet(RestampValue value, std::string_view carried_fields);

  /// Prints the header and the rows. Returns the number of rows with the status kUnknown.
  [[nodiscard]] Result<std::size_t> print_rows(BatchRestamper& restamper) const;

  [[nodiscard]] const MixedClockDetector& get_clock_detector() const { return clock_detector_; }
  /// Returns an error if read_csv() left out a row.
  [[nodiscard]] const Result<>& get_truncation_error() const { return truncation_error_; }
  [[nodiscard]] const std::optional<std::string>& get_boot_id() const { return boot_id_; }
  /// Returns the ID that all rows with a complete one have in place of get_boot_id(), as in a
  /// container, if any.
  [[nodiscard]] const std::optional<std::string>& get_boot_id_alias() const {
    return boot_id_alias_;
  }
  /// Returns whether the `boot_id` column has an ID in the kernel's format.
  [[nodiscard]] bool has_kernel_boot_id() const { return has_kernel_boot_id_; }
  /// Returns the number of rows of such a column that lack a complete ID, or name another boot than
  /// get_boot_id() or its alias.
  [[nodiscard]] std::size_t get_other_boot_row_count() const {
    return !has_kernel_boot_id_ ? 0 : incomplete_id_count_ + (boot_id_alias_ ? 0 : other_id_count_);
  }
  [[nodiscard]] std::size_t get_row_count() const { return values_.size(); }
  /// Returns up to BatchRestamper::kBatchLength values.
  [[nodiscard]] std::vector<RestampValue> read_batch(std::size_t first_index) const;

 private:
  enum class RowBoot : std::uint8_t { kSelected, kOther, kIncomplete };

  /// Appends the rows from `first_index` to `text`, and returns as print_rows() does.
  std::size_t format_rows(std::size_t first_index, std::span<const RestampValue> values,
                          std::span<const Reading> readings, const BatchRestamper& restamper,
                          std::string& text) const;

  /// Records the `boot_id` field of the next row, and returns its RestampValue::boot_id_hash.
  std::size_t add_boot_field(std::string_view field, bool selects_first_boot);

  std::string carried_header_;
  std::optional<std::string> boot_id_;
  std::optional<std::string> boot_id_alias_;
  bool has_kernel_boot_id_ = false;
  std::size_t other_id_count_ = 0;
  std::size_t incomplete_id_count_ = 0;
  SpillVector<RowBoot> row_boots_;  ///< One for each row, or empty without a `boot_id` column.
  Result<> truncation_error_;
  MixedClockDetector clock_detector_;
  CaptureProgress progress_;
  CaptureReversals reversals_;
  SpillVector<RestampValue> values_;
  SpillVector<std::size_t> carried_ends_;  ///< The end of each row's part of `carried_text_`.
  SpillVector<char> carried_text_;
};

}  // namespace curlew
