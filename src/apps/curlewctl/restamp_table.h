#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <string_view>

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

  /// Reads all rows, and carries every column except a value column named "counter".
  [[nodiscard]] static Result<RestampTable> read_csv(CsvReader& reader,
                                                     std::string_view value_column);

  void add_row(std::int64_t value, std::string_view carried_fields);

  /// Prints the header and the rows. `convert_value` is called from several threads. Returns the
  /// number of rows with the status kUnknown.
  std::size_t print_rows(const std::function<Reading(std::int64_t)>& convert_value) const;

  [[nodiscard]] std::size_t get_row_count() const { return rows_.size(); }
  [[nodiscard]] std::int64_t get_min_value() const { return min_value_; }
  [[nodiscard]] std::int64_t get_max_value() const { return max_value_; }

 private:
  struct Row {
    std::int64_t value = 0;
    /// The end of the row's part of `carried_text_`.
    std::size_t carried_end = 0;
  };

  std::string carried_header_;
  SpillVector<Row> rows_;
  SpillVector<char> carried_text_;
  std::int64_t min_value_ = std::numeric_limits<std::int64_t>::max();
  std::int64_t max_value_ = 0;
};

}  // namespace curlew
