#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "audit/batch_restamper.h"
#include "audit/clock_step_index.h"
#include "audit/spill_vector.h"
#include "common/csv.h"
#include "curlew/reading.h"

namespace curlew {

/// The input of restamp: for each row, the value to convert and the fields to carry to the output.
/// A large table is kept in temporary files.
class RestampTable {
 public:
  /// `carried_header`, and each row's `carried_fields`, have a comma before each CSV field.
  explicit RestampTable(std::string carried_header) : carried_header_(std::move(carried_header)) {}

  /// Reads all rows, and carries every column except a value column named "counter". Leaves out a
  /// last row whose value is truncated.
  [[nodiscard]] static Result<RestampTable> read_csv(CsvReader& reader,
                                                     std::string_view value_column);

  void add_row(RestampValue value, std::string_view carried_fields);
  /// As add_row(), and keeps what the order of the packets shows about steps of the system clock.
  void add_packet(RestampValue value, std::string_view carried_fields);

  /// Prints the header and the rows. Returns the number of rows with the status kUnknown.
  [[nodiscard]] Result<std::size_t> print_rows(BatchRestamper& restamper) const;

  /// Returns an error if read_csv() left out a row.
  [[nodiscard]] const Result<>& get_truncation_error() const { return truncation_error_; }
  [[nodiscard]] std::size_t get_row_count() const { return values_.size(); }
  /// Returns up to BatchRestamper::kBatchLength values.
  [[nodiscard]] std::vector<RestampValue> read_batch(std::size_t first_index) const;

 private:
  /// Appends the rows from `first_index` to `text`, and returns as print_rows() does.
  std::size_t format_rows(std::size_t first_index, std::span<const RestampValue> values,
                          std::span<const Reading> readings, std::string& text) const;

  std::string carried_header_;
  Result<> truncation_error_;
  CaptureProgress progress_;
  CaptureReversals reversals_;
  SpillVector<RestampValue> values_;
  SpillVector<std::size_t> carried_ends_;  ///< The end of each row's part of `carried_text_`.
  SpillVector<char> carried_text_;
};

}  // namespace curlew
