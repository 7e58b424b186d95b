#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace curlew {

/// Appends `text` as one RFC 4180 field, quoted only if necessary, without a separator.
void append_csv_field(std::string& output, std::string_view text);

/// Streaming reader of RFC 4180 text with a header row. It skips a UTF-8 byte order mark and rows
/// whose fields are all blank, and accepts LF, CRLF and CR line endings. Errors are input errors
/// of the form "NAME:LINE: COLUMN: cause".
class CsvReader {
 public:
  /// Fills a prefix of `buffer` and returns its size, which is zero only at the end of the input.
  using ReadFunction = std::function<Result<std::size_t>(std::span<char> buffer)>;

  static constexpr std::size_t kMaxRowSize = std::size_t{1} << 20;
  static constexpr std::size_t kDefaultBufferSize = std::size_t{1} << 16;

  /// Each of these functions reads the header row. `name` is used in error messages. The buffer
  /// grows past `buffer_size` only for a longer row.
  [[nodiscard]] static Result<CsvReader> open_stream(std::string name, ReadFunction read,
                                                     std::size_t buffer_size = kDefaultBufferSize);
  /// The path "-" is standard input.
  [[nodiscard]] static Result<CsvReader> open_file(const std::string& path,
                                                   std::size_t buffer_size = kDefaultBufferSize);
  /// `text` must outlive the reader.
  [[nodiscard]] static Result<CsvReader> open_text(std::string name, std::string_view text,
                                                   std::size_t buffer_size = kDefaultBufferSize);

  /// Returns the header's names, without surrounding whitespace.
  [[nodiscard]] const std::vector<std::string>& get_column_names() const { return column_names_; }

  /// Returns the index of column `name`, in any letter case. Fails if it is missing or repeated.
  [[nodiscard]] Result<std::size_t> find_column(std::string_view name) const;

  /// Returns whether any column has `name`, in any letter case.
  [[nodiscard]] bool has_column(std::string_view name) const;

  /// Returns a suffix for the error about a missing column if the header has another separator.
  [[nodiscard]] std::string_view get_separator_hint() const;

  /// Makes read_row() return, instead of skipping, a row with a blank field for every column.
  void keep_empty_rows() { keeps_empty_rows_ = true; }

  /// Advances to the next row, or returns false at the end. Fails if the row's field count differs
  /// from the header's, or if it has a run of NUL bytes that can hide another row. After those
  /// two errors, get_line_number() has advanced, and reading can continue.
  [[nodiscard]] Result<bool> read_row();

  /// Returns the current row's fields, unquoted. They are valid until the next read_row().
  [[nodiscard]] std::span<const std::string_view> get_fields() const { return fields_; }

  /// Parses a field of the current row as a decimal integer; surrounding whitespace is allowed.
  [[nodiscard]] Result<std::int64_t> parse_integer(std::size_t column_index) const;

  /// Returns an error that locates `cause` at a field of the current row.
  [[nodiscard]] tl::unexpected<Error> make_field_error(std::size_t column_index,
                                                       std::string_view cause) const;

  [[nodiscard]] const std::string& get_name() const { return name_; }
  /// Returns the line, from 1, on which the current row starts.
  [[nodiscard]] std::uint64_t get_line_number() const { return line_number_; }
  /// Returns false if the current row ends at the end of the input, so it may be truncated.
  [[nodiscard]] bool has_line_terminator() const { return has_line_terminator_; }

 private:
  CsvReader(std::string name, ReadFunction read, std::size_t buffer_size);

  Result<> read_header();
  Result<> fill_buffer();
  Result<bool> read_nonblank_row();
  Result<bool> split_buffered_row();
  Result<bool> reject_quoted_field(const char* field_start, const char* quote_end);
  void unquote_fields();

  std::string name_;
  ReadFunction read_;
  /// Unread input is [begin_index_, end_index_). A sentinel line feed follows it.
  std::vector<char> buffer_;
  std::size_t begin_index_ = 0;
  std::size_t end_index_ = 0;
  bool keeps_empty_rows_ = false;
  bool is_input_exhausted_ = false;
  bool has_line_terminator_ = true;
  std::uint64_t line_number_ = 0;
  std::uint64_t next_line_number_ = 1;
  std::uint64_t header_line_number_ = 0;
  std::vector<std::string> column_names_;
  std::vector<std::string_view> fields_;
};

}  // namespace curlew
