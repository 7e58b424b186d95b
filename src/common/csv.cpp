#include "common/csv.h"

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <memory>
#include <utility>

#include "common/text.h"

namespace curlew {
namespace {

/// Keeps an error message on one terminal line.
constexpr std::size_t kMaxQuotedValueSize = 40;

bool is_field_terminator(char character) {
  // Digits and letters fail the first comparison.
  return character <= ',' && (character == ',' || character == '\n' || character == '\r');
}

bool is_blank(std::string_view field) {
  return (field.empty() || field.front() <= ' ') && trim_whitespace(field).empty();
}

/// Returns whether `row` has `size` consecutive NUL bytes, as after a lost write.
bool has_zeroed_range(std::string_view row, std::size_t size) {
  const std::size_t index = row.find('\0');
  return index != std::string_view::npos &&
         !std::ranges::search_n(row.substr(index).begin(), row.end(),
                                static_cast<std::ptrdiff_t>(size), '\0')
              .empty();
}

/// Returns the position after the quote that closes the field at `position`, or nullptr.
const char* skip_quoted_text(const char* position, const char* end) {
  while (position != end && *position == '"') {
    position = std::find(position + 1, end, '"');
    if (position == end) {
      return nullptr;
    }
    ++position;
  }
  return position;
}

}  // namespace

void append_csv_field(std::string& output, std::string_view text) {
  if (std::ranges::none_of(text, [](char character) {
        return character == '"' || is_field_terminator(character);
      })) {
    output += text;
    return;
  }
  output += '"';
  for (const char character : text) {
    output.append(character == '"' ? 2 : 1, character);
  }
  output += '"';
}

CsvReader::CsvReader(std::string name, ReadFunction read, std::size_t buffer_size)
    : name_(std::move(name)), read_(std::move(read)), buffer_(buffer_size + 1, '\n') {}

Result<CsvReader> CsvReader::open_stream(std::string name, ReadFunction read,
                                         std::size_t buffer_size) {
  CsvReader reader(std::move(name), std::move(read), buffer_size);
  CURLEW_RETURN_IF_ERROR(reader.read_header());
  return reader;
}

Result<CsvReader> CsvReader::open_file(const std::string& path, std::size_t buffer_size) {
  const bool is_standard_input = path == "-";
  const std::string name = is_standard_input ? "<stdin>" : path;
  std::FILE* const stream = is_standard_input ? stdin : std::fopen(path.c_str(), "rbe");
  if (stream == nullptr) {
    return make_read_error(name);
  }
  const std::shared_ptr<std::FILE> file(stream, [](std::FILE* opened_stream) {
    if (opened_stream != stdin) {
      std::fclose(opened_stream);
    }
  });
  const auto read = [file, name](std::span<char> buffer) -> Result<std::size_t> {
    const std::size_t byte_count = std::fread(buffer.data(), 1, buffer.size(), file.get());
    if (std::ferror(file.get()) != 0) {
      return make_read_error(name);
    }
    return byte_count;
  };
  return open_stream(name, read, buffer_size);
}

Result<CsvReader> CsvReader::open_text(std::string name, std::string_view text,
                                       std::size_t buffer_size) {
  const auto read = [text](std::span<char> buffer) mutable -> Result<std::size_t> {
    const std::size_t byte_count = text.copy(buffer.data(), buffer.size());
    text.remove_prefix(byte_count);
    return byte_count;
  };
  return open_stream(std::move(name), read, buffer_size);
}

Result<> CsvReader::read_header() {
  constexpr std::size_t kByteOrderMarkSize = 3;
  while (end_index_ < kByteOrderMarkSize && !is_input_exhausted_) {
    CURLEW_RETURN_IF_ERROR(fill_buffer());
  }
  begin_index_ = end_index_ - strip_byte_order_mark({buffer_.data(), end_index_}).size();
  CURLEW_ASSIGN_OR_RETURN(const bool has_header, read_nonblank_row());
  if (!has_header) {
    return make_input_error("{}:1: the file is empty; expected a header row", name_);
  }
  header_line_number_ = line_number_;
  for (const std::string_view field : fields_) {
    if (field.find('\0') != std::string_view::npos) {
      return make_input_error("{}:{}: NUL byte in the header; the encoding must be UTF-8", name_,
                              line_number_);
    }
    column_names_.emplace_back(trim_whitespace(field));
  }
  fields_.clear();
  return {};
}

std::string_view CsvReader::get_separator_hint() const {
  return column_names_.size() == 1 && column_names_[0].find_first_of(";\t") != std::string::npos
             ? "; the file uses semicolons or tabs as separators, so save it with commas"
             : "";
}

Result<std::size_t> CsvReader::find_column(std::string_view name) const {
  const auto matches = [name](const std::string& column_name) {
    return equals_ignoring_case(column_name, name);
  };
  const auto match_count = std::ranges::count_if(column_names_, matches);
  if (match_count != 1) {
    return make_input_error(
        "{}:{}: {}: column is {} the comma-separated header{}", name_, header_line_number_, name,
        match_count == 0 ? "missing from" : "repeated in", get_separator_hint());
  }
  return std::ranges::find_if(column_names_, matches) - column_names_.begin();
}

bool CsvReader::has_column(std::string_view name) const {
  return std::ranges::any_of(column_names_, [name](const std::string& column_name) {
    return equals_ignoring_case(column_name, name);
  });
}

Result<bool> CsvReader::read_row() {
  Result<bool> has_row = read_nonblank_row();
  if (has_row && *has_row && fields_.size() != column_names_.size()) {
    return make_field_error(std::min(fields_.size(), column_names_.size() - 1),
                            fmt::format("expected {} fields as in the header, got {}",
                                        column_names_.size(), fields_.size()));
  }
  return has_row;
}

Result<std::int64_t> CsvReader::parse_integer(std::size_t column_index) const {
  const std::string_view field = fields_[column_index];
  if (const auto value = curlew::parse_integer<std::int64_t>(field)) {
    return *value;
  }
  if (const auto value = curlew::parse_integer<std::int64_t>(trim_whitespace(field))) {
    return *value;
  }
  return make_field_error(column_index, fmt::format(R"(expected a 64-bit integer, got "{}")",
                                                    field.substr(0, kMaxQuotedValueSize)));
}

tl::unexpected<Error> CsvReader::make_field_error(std::size_t column_index,
                                                  std::string_view cause) const {
  return make_input_error("{}:{}: {}: {}", name_, line_number_, column_names_[column_index], cause);
}

Result<> CsvReader::fill_buffer() {
  end_index_ -= begin_index_;
  std::memmove(buffer_.data(), buffer_.data() + begin_index_, end_index_);
  begin_index_ = 0;
  if (end_index_ > kMaxRowSize) {
    has_line_terminator_ = true;  // The unread input may have more rows.
    return make_input_error("{}:{}: row exceeds the limit of {} bytes, or has an unclosed quote",
                            name_, next_line_number_, kMaxRowSize);
  }
  if (end_index_ + 1 == buffer_.size()) {
    buffer_.resize(std::min(2 * buffer_.size(), kMaxRowSize + 2));
  }
  CURLEW_ASSIGN_OR_RETURN(const std::size_t byte_count,
                          read_({buffer_.data() + end_index_, buffer_.size() - end_index_ - 1}));
  is_input_exhausted_ = byte_count == 0;
  end_index_ += byte_count;
  buffer_[end_index_] = '\n';
  return {};
}

Result<bool> CsvReader::read_nonblank_row() {
  while (begin_index_ != end_index_ || !is_input_exhausted_) {
    CURLEW_ASSIGN_OR_RETURN(const bool is_complete, split_buffered_row());
    if (!is_complete) {
      CURLEW_RETURN_IF_ERROR(fill_buffer());
    } else if (!std::ranges::all_of(fields_, is_blank) ||
               (keeps_empty_rows_ && fields_.size() == column_names_.size())) {
      return true;
    }
  }
  fields_.clear();
  return false;
}

/// Returns the error of a quoted field, or false if only more input shows whether its row is the
/// last. `quote_end` follows the closing quote, or is null without one.
Result<bool> CsvReader::reject_quoted_field(const char* field_start, const char* quote_end) {
  const char* const end = buffer_.data() + end_index_;
  const std::string_view rest(quote_end != nullptr ? quote_end : field_start, end);
  has_line_terminator_ = (quote_end != nullptr && *quote_end != '\0') ||
                         rest.find_first_of("\r\n") != std::string_view::npos;
  if (!has_line_terminator_ && !is_input_exhausted_) {
    return false;
  }
  return make_input_error("{}:{}: field {}: a quoted field must end with a closing quote", name_,
                          next_line_number_, fields_.size() + 1);
}

/// Consumes one row, or returns false and consumes nothing if it needs more input.
Result<bool> CsvReader::split_buffered_row() {
  const char* position = buffer_.data() + begin_index_;
  const char* const end = buffer_.data() + end_index_;
  bool has_quotes = false;
  fields_.clear();
  do {
    const char* const field_start = position;
    if (*position == '"') {
      has_quotes = true;
      position = skip_quoted_text(position, end);
      if (position == nullptr && !is_input_exhausted_) {
        return false;
      }
      if (position == nullptr || !is_field_terminator(*position)) {
        return reject_quoted_field(field_start, position);
      }
    }
    while (!is_field_terminator(*position)) {
      ++position;
    }
    fields_.emplace_back(field_start, position);
  } while (*position++ == ',');

  has_line_terminator_ = position <= end;
  // A carriage return at the end of the buffer matches the sentinel, so the row waits for the
  // line feed that may follow.
  if (position[-1] == '\r' && *position == '\n') {
    ++position;
  }
  if (position > end && !is_input_exhausted_) {
    return false;
  }
  const std::string_view row(&std::as_const(buffer_)[begin_index_], std::min(position, end));
  begin_index_ += row.size();
  line_number_ = next_line_number_++;
  // A range that joins two rows into a valid one covers one delimiter for each column, and any
  // range of a disk sector is damage.
  constexpr std::size_t kSectorSize = 512;
  const std::size_t min_run_size = std::min(column_names_.size(), kSectorSize);
  const bool may_hide_row = min_run_size > 0 && has_zeroed_range(row, min_run_size);
  if (has_quotes) {
    unquote_fields();
  }
  if (may_hide_row) {
    return make_input_error(
        "{}:{}: the row has a run of NUL bytes, so rows may be missing; if the run is padding, "
        "remove it with tr -d '\\0', and otherwise merge --salvage reads past it",
        name_, line_number_);
  }
  return true;
}

/// Removes quotes in place, and counts the line breaks inside them.
void CsvReader::unquote_fields() {
  for (std::string_view& field : fields_) {
    if (!field.starts_with('"')) {
      continue;
    }
    char* const start = buffer_.data() + (field.data() - buffer_.data());
    char* output = start;
    for (std::size_t index = 1; index + 1 < field.size(); ++index) {
      const char character = field[index];
      if (character == '\n' || (character == '\r' && field[index + 1] != '\n')) {
        ++next_line_number_;
      }
      index += character == '"' ? 1 : 0;
      *output++ = character;
    }
    field = {start, output};
  }
}

}  // namespace curlew
