#include "apps/curlewctl/restamp_table.h"

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include <array>
#include <atomic>

#include "apps/curlewctl/reading_csv.h"
#include "audit/boot_id_text.h"
#include "common/text.h"
#include "stream/estimate_kind.h"
#include "stream/restamp_columns.h"

namespace curlew {
namespace {

bool is_output_column(std::string_view name) {
  const auto matches = [name](std::string_view column) {
    return equals_ignoring_case(name, column);
  };
  return std::ranges::any_of(kReadingColumns, matches) ||
         std::ranges::any_of(kEstimateColumns, matches);
}

/// Appends the fields of kEstimateColumns, with a comma before each.
void append_estimate_fields(std::string& text, const RecordedTime& estimate) {
  const std::string_view kind = get_estimate_kind_name(get_estimate_kind(estimate));
  if (estimate.has_interval()) {
    fmt::format_to(std::back_inserter(text), ",{},{},{},{}", estimate.time_ns, estimate.earliest_ns,
                   estimate.latest_ns, kind);
  } else if (estimate.has_estimate()) {
    fmt::format_to(std::back_inserter(text), ",{},,,{}", estimate.time_ns, kind);
  } else {
    text.append(kEstimateColumns.size(), ',');
  }
}

/// Recognizes a truncated last row. Many editors omit the last line break, so that alone is no
/// sign.
class TruncationDetector {
 public:
  explicit TruncationDetector(bool is_value_last) : is_value_last_(is_value_last) {}

  /// As CsvReader::read_row(), but also returns false at a truncated row, and then sets
  /// get_error().
  Result<bool> read_intact_row(CsvReader& reader) {
    Result<bool> has_row = reader.read_row();
    if (!has_row && !reader.has_line_terminator()) {
      error_ =
          make_failure("{}; skipped this row, in which the input ends", has_row.error().message);
    } else if (has_row == true) {
      error_ = check_last_field(reader);
    }
    return error_ ? has_row : false;
  }

  [[nodiscard]] const Result<>& get_error() const { return error_; }

 private:
  /// A carried column has a fixed width if this many consecutive rows agree on it.
  static constexpr std::size_t kFixedWidthRowCount = 16;

  Result<> check_last_field(const CsvReader& reader) {
    const std::string_view field = trim_whitespace(reader.get_fields().back());
    if (reader.has_line_terminator()) {
      run_length_ = std::exchange(field_size_, field.size()) == field.size() ? run_length_ + 1 : 1;
      return {};
    }
    const std::string location = fmt::format(
        "{}:{}: {}", reader.get_name(), reader.get_line_number(), reader.get_column_names().back());
    if (field.ends_with('\0') ||
        (field.size() < field_size_ && (is_value_last_ || run_length_ >= kFixedWidthRowCount))) {
      return make_failure(
          "{}: skipped the value {}, which may be truncated: it is shorter than the previous one "
          "or ends in zero bytes, and has no line break after it",
          location, field.substr(0, field.find('\0')));
    }
    if (!is_value_last_) {
      fmt::print(stderr, "warning: {}: may be truncated, because no line break follows it\n",
                 location);
    }
    return {};
  }

  bool is_value_last_;
  Result<> error_;
  std::size_t field_size_ = 0;
  std::size_t run_length_ = 0;  ///< The number of latest rows whose last field has `field_size_`.
};

std::string choose_output_name(const CsvReader& reader, std::size_t index) {
  std::string name = reader.get_column_names()[index];
  for (bool is_taken = is_output_column(name); is_taken;
       is_taken = reader.find_column(name).has_value()) {
    name.insert(0, "input_");
  }
  return name;
}

}  // namespace

Result<RestampTable> RestampTable::read_csv(CsvReader& reader, std::string_view value_column,
                                            const std::optional<std::string>& boot_id) {
  CURLEW_ASSIGN_OR_RETURN(const std::size_t value_index, reader.find_column(value_column));
  std::vector<std::size_t> carried_indexes;
  std::string text;
  for (std::size_t index = 0; index < reader.get_column_names().size(); ++index) {
    if (index == value_index && value_column == "counter") {
      continue;
    }
    carried_indexes.push_back(index);
    append_csv_field(text += ',', choose_output_name(reader, index));
  }
  std::string row_suffix;
  if (has_capture_columns(reader)) {
    append_csv_field(text += ',', kInputFormatColumn);
    append_csv_field(row_suffix += ',', kCsvInputFormat);
  }
  const Result<std::size_t> format_index = reader.find_column(kInputFormatColumn);
  const Result<std::size_t> packet_index = reader.find_column(kPacketColumn);
  TruncationDetector detector(value_index + 1 == reader.get_column_names().size());
  RestampTable table(text);
  if (boot_id) {
    table.boot_id_ = normalize_boot_id(*boot_id);
  }
  const bool has_boot_column = reader.has_column(kBootIdColumn);
  CURLEW_ASSIGN_OR_RETURN(const std::size_t boot_index, has_boot_column
                                                            ? reader.find_column(kBootIdColumn)
                                                            : Result<std::size_t>{});
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_row, detector.read_intact_row(reader));
    if (!has_row) {
      table.truncation_error_ = detector.get_error();
      return table;
    }
    CURLEW_ASSIGN_OR_RETURN(const std::int64_t value, reader.parse_integer(value_index));
    if (value < 0) {
      return reader.make_field_error(value_index,
                                     fmt::format("must not be negative, got {}", value));
    }
    // A merge can put a capture's rows under the header of another input.
    if (value_column == kSystemTimeColumn && format_index && packet_index &&
        reader.get_fields()[*format_index].empty() && !reader.get_fields()[*packet_index].empty()) {
      return reader.make_field_error(*format_index,
                                     "is empty, so the row is from a capture; restamp the capture");
    }
    text.clear();
    for (const std::size_t index : carried_indexes) {
      append_csv_field(text += ',', reader.get_fields()[index]);
    }
    const std::size_t boot_id_hash =
        has_boot_column
            ? table.add_boot_field(reader.get_fields()[boot_index], value_column == "counter")
            : 0;
    table.add_row({.value = value, .boot_id_hash = boot_id_hash}, text += row_suffix);
  }
}

std::size_t RestampTable::add_boot_field(std::string_view field, bool selects_first_boot) {
  constexpr std::size_t kBootIdDigitCount = 32;
  const std::string row_boot_id = normalize_boot_id(field);
  // An application may have its own numbering under the same column name.
  const bool is_kernel_id = row_boot_id.size() == kBootIdDigitCount;
  if (!is_kernel_id) {
    row_boots_.push_back(RowBoot::kIncomplete);
    ++incomplete_id_count_;
    return 0;
  }
  if (selects_first_boot && !boot_id_) {
    boot_id_ = row_boot_id;
  }
  const bool is_other_boot = boot_id_ && boot_id_ != row_boot_id;
  if (!std::exchange(has_kernel_boot_id_, true) && is_other_boot) {
    boot_id_alias_ = row_boot_id;
  } else if (boot_id_alias_ != row_boot_id) {
    boot_id_alias_.reset();
  }
  row_boots_.push_back(is_other_boot ? RowBoot::kOther : RowBoot::kSelected);
  other_id_count_ += is_other_boot ? 1 : 0;
  return boot_id_ ? 0 : hash_boot_id(field);
}

void RestampTable::add_row(RestampValue value, std::string_view carried_fields) {
  carried_text_.append_elements(carried_fields);
  values_.push_back(value);
  carried_ends_.push_back(carried_text_.size());
}

void RestampTable::add_packet(RestampValue value, std::string_view carried_fields) {
  clock_detector_.add_packet(value.interface_index, value.value);
  value.preceding_ns = progress_.add_packet(value.interface_index, value.value);
  reversals_.add_packet(values_.size(), value.interface_index, value.value);
  add_row(value, carried_fields);
}

std::vector<RestampValue> RestampTable::read_batch(std::size_t first_index) const {
  std::vector<RestampValue> values =
      values_.read_elements(first_index, BatchRestamper::kBatchLength);
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index].following_ns =
        reversals_.find_following_time(first_index + index, values[index].interface_index);
  }
  return values;
}

std::size_t RestampTable::format_rows(std::size_t first_index, std::span<const RestampValue> values,
                                      std::span<const Reading> readings,
                                      const BatchRestamper& restamper, std::string& text) const {
  const std::vector<std::size_t> ends = carried_ends_.read_elements(first_index, values.size());
  std::size_t offset = first_index == 0 ? 0 : carried_ends_.read_elements(first_index - 1, 1)[0];
  const std::vector<char> carried = carried_text_.read_elements(offset, ends.back() - offset);
  std::string_view remainder(carried.data(), carried.size());
  std::size_t unknown_count = 0;
  const std::vector<RowBoot> row_boots = get_other_boot_row_count() == 0
                                             ? std::vector<RowBoot>(values.size())
                                             : row_boots_.read_elements(first_index, values.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    const bool has_selected_boot = row_boots[index] == RowBoot::kSelected ||
                                   (row_boots[index] == RowBoot::kOther && boot_id_alias_);
    const Reading reading = has_selected_boot
                                ? readings[index]
                                : Reading{readings[index].counter, ClockStatus::kUnknown};
    const bool is_unknown = reading.status == ClockStatus::kUnknown;
    // A system time without a record has no counter value.
    const bool has_counter = !is_unknown || reading.counter != 0 || values[index].value == 0;
    const std::size_t carried_size = ends[index] - std::exchange(offset, ends[index]);
    append_reading_row(text, has_counter ? fmt::format_int(reading.counter).c_str() : "", reading,
                       remainder.substr(0, carried_size));
    remainder.remove_prefix(carried_size);
    text.pop_back();
    append_estimate_fields(
        text, reading.has_time() || !has_selected_boot
                  ? RecordedTime{}
                  : restamper.get_estimate((first_index + index) % BatchRestamper::kBatchLength));
    text += '\n';
    unknown_count += is_unknown ? 1 : 0;
  }
  return unknown_count;
}

Result<std::size_t> RestampTable::print_rows(BatchRestamper& restamper) const {
  constexpr std::size_t kChunkLength = 2048;
  std::array<std::string, 32> texts;
  std::atomic<std::size_t> unknown_count = 0;
  print_reading_header(fmt::format("{},{}", carried_header_, fmt::join(kEstimateColumns, ",")));
  for (std::size_t batch_index = 0; batch_index < values_.size();
       batch_index += BatchRestamper::kBatchLength) {
    const std::vector<RestampValue> values = read_batch(batch_index);
    CURLEW_ASSIGN_OR_RETURN(const std::span<const Reading> readings,
                            restamper.convert_values(values));
    for (std::size_t first = 0; first < values.size(); first += texts.size() * kChunkLength) {
      const auto format_chunk = [&](std::size_t index) {
        const std::size_t length = std::min(kChunkLength, values.size() - index);
        // A local string keeps the threads from writing to one cache line.
        std::string& slot = texts[(index - first) / kChunkLength];
        std::string text = std::move(slot);
        unknown_count += format_rows(batch_index + index, std::span(values).subspan(index, length),
                                     readings.subspan(index, length), restamper, text);
        slot = std::move(text);
      };
      tbb::parallel_for(first, std::min(first + texts.size() * kChunkLength, values.size()),
                        kChunkLength, format_chunk);
      for (std::string& text : texts) {
        std::fwrite(text.data(), 1, text.size(), stdout);
        text.clear();
      }
    }
  }
  return unknown_count;
}

}  // namespace curlew
