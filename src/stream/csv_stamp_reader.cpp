#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/csv.h"
#include "common/text.h"
#include "stream/decimal_digits.h"
#include "stream/input_formats.h"

namespace curlew {
namespace {

/// 4,000 inputs take 64 MiB.
constexpr std::size_t kReadBufferSize = std::size_t{16} << 10;
constexpr std::string_view kTruncationHint =
    "the last line has no terminator, so the file may be truncated";

class CsvStampReader final : public StampReader {
 public:
  CsvStampReader(InputFile file, ReaderContext& context)
      : StampReader(std::move(file), context.options),
        rows_(open_rows(get_input())),
        columns_(context.columns),
        carries_only_event_ids_(context.options.carries_only_event_ids) {}

  /// Has the error if the header row is unreadable. No other call may then follow.
  [[nodiscard]] const Result<CsvReader>& get_rows() const { return rows_; }

  Result<> find_columns() {
    CURLEW_ASSIGN_OR_RETURN(stamp_columns_[0], rows_->find_column("time_ns"));
    CURLEW_ASSIGN_OR_RETURN(stamp_columns_[1], rows_->find_column("earliest_ns"));
    CURLEW_ASSIGN_OR_RETURN(stamp_columns_[2], rows_->find_column("latest_ns"));
    CURLEW_RETURN_IF_ERROR(find_estimate_columns());
    std::vector<std::size_t> input_indices;
    std::vector<std::string> names;
    for (std::size_t index = 0; index < rows_->get_column_names().size(); ++index) {
      if (std::ranges::count(stamp_columns_, index) == 0 &&
          std::ranges::count(estimate_columns_, index) == 0) {
        classify_column(index);
        input_indices.push_back(index);
        names.push_back(rows_->get_column_names()[index]);
      }
    }
    CURLEW_ASSIGN_OR_RETURN(const auto output_indices,
                            columns_.add_columns(rows_->get_name(), std::move(names)));
    for (std::size_t index = 0; index < input_indices.size(); ++index) {
      carried_fields_.push_back({input_indices[index], output_indices[index]});
    }
    if (carried_fields_.empty()) {
      rows_->keep_empty_rows();  // Such a row is an unsynchronized event.
    }
    std::ranges::sort(carried_fields_, {}, &CarriedField::output_index);
    return {};
  }

  Result<InputOrigin> read_origin() override {
    return InputOrigin{.source = get_summary().name,
                       .content_key = ContentKey{.refuses_copy = true}};
  }

  [[nodiscard]] bool contains_time() const override {
    InputFile file = get_file().reopen_input();
    Result<CsvReader> rows = open_rows(file);
    const auto has_value = [&rows](std::size_t index) {
      return !trim_whitespace(rows->get_fields()[index]).empty();
    };
    while (rows && rows->read_row().value_or(false) && rows->has_line_terminator()) {
      if (has_value(stamp_columns_[0]) || std::ranges::any_of(estimate_columns_, has_value)) {
        return true;
      }
    }
    return false;
  }

  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override {
    Result<bool> has_more = read_rows(batch, byte_count);
    if (!has_more && !rows_->has_line_terminator()) {
      has_more.error().message += fmt::format("; {}", kTruncationHint);
    }
    return has_more;
  }

  /// No column proves that the rows are in the order of their events.
  [[nodiscard]] bool has_ordered_overlaps() const override { return false; }

 private:
  struct CarriedField {
    std::size_t input_index;
    std::size_t output_index;
  };

  static Result<CsvReader> open_rows(InputFile& file) {
    return CsvReader::open_stream(
        file.get_path(), [&file](std::span<char> buffer) { return file.read_available(buffer); },
        kReadBufferSize);
  }

  /// A file with only some of the names has its own meaning for them.
  Result<> find_estimate_columns() {
    if (std::ranges::all_of(kEstimateColumns,
                            [this](std::string_view name) { return rows_->has_column(name); })) {
      for (const std::string_view name : kEstimateColumns) {
        CURLEW_ASSIGN_OR_RETURN(estimate_columns_.emplace_back(), rows_->find_column(name));
      }
      columns_.add_estimate_columns();
    }
    return {};
  }

  void classify_column(std::size_t index) {
    const std::string& name = rows_->get_column_names()[index];
    if (equals_ignoring_case(name, "uncertain") || equals_ignoring_case(name, "input_uncertain")) {
      uncertain_columns_.push_back(index);
    } else if (carries_only_event_ids_ && equals_ignoring_case(name, "event_id") &&
               !event_id_column_) {
      event_id_column_ = index;
    } else if (carries_only_event_ids_) {
      get_summary().warnings.push_back(
          fmt::format("{}: {}: binary output does not have this column", rows_->get_name(), name));
    }
  }

  /// Without an `event_id` column, an event's identifier is its index in the file.
  Result<std::uint64_t> parse_event_id() {
    if (!event_id_column_) {
      return row_count_++;
    }
    const std::string_view text = rows_->get_fields()[*event_id_column_];
    if (const auto event_id = parse_integer<std::uint64_t>(trim_whitespace(text))) {
      return *event_id;
    }
    return rows_->make_field_error(
        *event_id_column_,
        fmt::format("expected an unsigned 64-bit integer for binary output, got \"{}\"", text));
  }

  /// An earlier merge's sources are one source now, so only its marks show their overlaps.
  void inherit_uncertainty(StampedEvent& event) const {
    for (const std::size_t index : uncertain_columns_) {
      const std::string_view text = trim_whitespace(rows_->get_fields()[index]);
      event.is_uncertain |= !text.empty() && text != "0" && !equals_ignoring_case(text, "false");
      event.is_uncertain |= text.empty() && is_unterminated_field(index);
    }
  }

  /// Returns whether the input ends in the current row's field at `index`.
  [[nodiscard]] bool is_unterminated_field(std::size_t index) const {
    return !rows_->has_line_terminator() && index + 1 == rows_->get_fields().size();
  }

  Result<bool> read_rows(EventBatch& batch, std::size_t byte_count) {
    while (batch.get_byte_count() < byte_count) {
      const std::uint64_t previous_line_number = rows_->get_line_number();
      Result<bool> has_row = rows_->read_row();
      if (has_row == false || (!has_row && rows_->get_line_number() == previous_line_number)) {
        return has_row;
      }
      if (!has_row) [[unlikely]] {
        CURLEW_RETURN_IF_ERROR(salvage_after(has_row.error()));
        if (rows_->get_fields().size() != rows_->get_column_names().size()) {
          continue;
        }
      }
      check_salvaged_bytes();
      if (const Result<> result = append_row(batch); !result) [[unlikely]] {
        CURLEW_RETURN_IF_ERROR(salvage_after(result.error()));
      }
    }
    return true;
  }

  Result<> append_row(EventBatch& batch) {
    if (carries_only_event_ids_) {
      CURLEW_ASSIGN_OR_RETURN(const std::uint64_t event_id, parse_event_id());
      CURLEW_RETURN_IF_ERROR(append_stamp(batch, event_id));
    } else {
      CURLEW_RETURN_IF_ERROR(append_stamp(batch, batch.text.size()));
      append_carried_fields(batch);
    }
    inherit_uncertainty(batch.events.back());
    if (!rows_->has_line_terminator()) {
      get_summary().warnings.push_back(
          fmt::format("{}:{}: {}", rows_->get_name(), rows_->get_line_number(), kTruncationHint));
    }
    return {};
  }

  Result<> append_estimate(EventBatch& batch, std::uint64_t payload) {
    const auto get_field = [this](std::size_t index) {
      return trim_whitespace(rows_->get_fields()[index]);
    };
    if (std::ranges::all_of(estimate_columns_, &std::string_view::empty, get_field)) {
      append_unsynchronized(batch, {get_last_time_ns()}, payload);
      return {};
    }
    const std::string_view kind_name = get_field(estimate_columns_[3]);
    const auto names = std::span(kEstimateKindNames).subspan(1);
    const auto name = std::ranges::find(names, kind_name);
    if (name == names.end()) {
      return rows_->make_field_error(
          estimate_columns_[3],
          fmt::format("expected one of {}, got \"{}\"", fmt::join(names, ", "), kind_name));
    }
    const auto kind = static_cast<EstimateKind>(name - names.begin() + 1);
    Stamp estimate{};
    CURLEW_ASSIGN_OR_RETURN(estimate.time_ns, rows_->parse_integer(estimate_columns_[0]));
    if (kind == EstimateKind::kProved) {
      CURLEW_ASSIGN_OR_RETURN(estimate.earliest_ns, rows_->parse_integer(estimate_columns_[1]));
      CURLEW_ASSIGN_OR_RETURN(estimate.latest_ns, rows_->parse_integer(estimate_columns_[2]));
      if (!is_valid_stamp(estimate)) {
        return rows_->make_field_error(estimate_columns_[0], describe_rejection(estimate));
      }
    }
    append_unsynchronized(batch, estimate, payload, kind);
    return {};
  }

  Result<> append_stamp(EventBatch& batch, std::uint64_t payload) {
    const auto fields = rows_->get_fields();
    Stamp stamp;
    if (!parse_full_width_time(fields[stamp_columns_[0]], stamp.time_ns) ||
        !parse_full_width_time(fields[stamp_columns_[1]], stamp.earliest_ns) ||
        !parse_full_width_time(fields[stamp_columns_[2]], stamp.latest_ns)) {
      if (std::ranges::all_of(stamp_columns_, [fields](std::size_t index) {
            return trim_whitespace(fields[index]).empty();
          })) {
        return append_estimate(batch, payload);
      }
      CURLEW_ASSIGN_OR_RETURN(stamp.time_ns, rows_->parse_integer(stamp_columns_[0]));
      CURLEW_ASSIGN_OR_RETURN(stamp.earliest_ns, rows_->parse_integer(stamp_columns_[1]));
      CURLEW_ASSIGN_OR_RETURN(stamp.latest_ns, rows_->parse_integer(stamp_columns_[2]));
    }
    // A prefix of earliest_ns passes the interval check, so the value is complete only if one more
    // digit would make it exceed time_ns.
    if (is_unterminated_field(stamp_columns_[1]) && stamp.earliest_ns > 0 &&
        stamp.earliest_ns <= stamp.time_ns / 10) {
      return rows_->make_field_error(
          stamp_columns_[1],
          fmt::format("{} has fewer digits than time_ns {}", stamp.earliest_ns, stamp.time_ns));
    }
    if (!append_synchronized(batch, stamp, payload)) {
      return rows_->make_field_error(stamp_columns_[0], describe_rejection(stamp));
    }
    return {};
  }

  void append_carried_fields(EventBatch& batch) const {
    std::size_t field_count = 0;
    for (const CarriedField& field : carried_fields_) {
      for (; field_count <= field.output_index; ++field_count) {
        batch.text += ',';
      }
      append_csv_field(batch.text, rows_->get_fields()[field.input_index]);
    }
    for (; field_count < columns_.get_names().size(); ++field_count) {
      batch.text += ',';
    }
    // Quoting at most doubles a row, so the size is below the mask.
    StampedEvent& event = batch.events.back();
    event.text_size = (batch.text.size() - event.payload) & StampedEvent::kMaxTextSize;
  }

  Result<CsvReader> rows_;
  CarriedColumns& columns_;
  bool carries_only_event_ids_;
  std::uint64_t row_count_ = 0;
  std::array<std::size_t, 3> stamp_columns_{};
  std::vector<std::size_t> estimate_columns_;  ///< By kEstimateColumns, or empty.
  std::optional<std::size_t> event_id_column_;
  std::vector<std::size_t> uncertain_columns_;
  std::vector<CarriedField> carried_fields_;
};

}  // namespace

OpenedReader open_csv_stamps(InputFile file, ReaderContext& context) {
  auto reader = std::make_unique<CsvStampReader>(std::move(file), context);
  if (!reader->get_rows()) {
    return make_defective_reader(reader->get_file(), reader->get_rows().error(), context);
  }
  Result<> header_result = reader->find_columns();
  if (!header_result && !reader->get_rows()->has_line_terminator()) {
    header_result.error().message += fmt::format("; {}", kTruncationHint);
    return make_defective_reader(reader->get_file(), header_result.error(), context);
  }
  CURLEW_RETURN_IF_ERROR(header_result);
  return reader;
}

}  // namespace curlew
