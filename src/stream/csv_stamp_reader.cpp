#include <algorithm>
#include <array>

#include "common/csv.h"
#include "common/text.h"
#include "stream/decimal_digits.h"
#include "stream/stamp_reader.h"

namespace curlew {
namespace {

/// 4,000 inputs take 64 MiB.
constexpr std::size_t kReadBufferSize = std::size_t{16} << 10;
constexpr std::string_view kTruncationHint =
    "the last line has no terminator, so the file may be truncated";

class CsvStampReader final : public StampReader {
 public:
  CsvStampReader(CsvReader reader, CarriedColumns& columns, bool carries_only_event_ids,
                 ContentSample sample)
      : reader_(std::move(reader)),
        sample_(std::move(sample)),
        columns_(columns),
        carries_only_event_ids_(carries_only_event_ids) {}

  Result<> find_columns() {
    CURLEW_ASSIGN_OR_RETURN(stamp_columns_[0], reader_.find_column("time_ns"));
    CURLEW_ASSIGN_OR_RETURN(stamp_columns_[1], reader_.find_column("earliest_ns"));
    CURLEW_ASSIGN_OR_RETURN(stamp_columns_[2], reader_.find_column("latest_ns"));
    std::vector<std::size_t> input_indices;
    std::vector<std::string> names;
    for (std::size_t index = 0; index < reader_.get_column_names().size(); ++index) {
      if (std::ranges::count(stamp_columns_, index) == 0) {
        classify_column(index);
        input_indices.push_back(index);
        names.push_back(reader_.get_column_names()[index]);
      }
    }
    CURLEW_ASSIGN_OR_RETURN(const auto output_indices,
                            columns_.add_columns(reader_.get_name(), std::move(names)));
    for (std::size_t index = 0; index < input_indices.size(); ++index) {
      carried_fields_.push_back({input_indices[index], output_indices[index]});
    }
    if (carried_fields_.empty()) {
      reader_.keep_empty_rows();  // Such a row is an unsynchronized event.
    }
    std::ranges::sort(carried_fields_, {}, &CarriedField::output_index);
    return {};
  }

  Result<InputOrigin> read_origin() override {
    sample_.set_time_predicate([column = stamp_columns_[0]](const auto& read_bytes) {
      Result<CsvReader> rows = CsvReader::open_stream("", read_bytes, kReadBufferSize);
      while (rows && rows->read_row().value_or(false)) {
        if (rows->has_line_terminator() && rows->get_fields().size() > column &&
            !trim_whitespace(rows->get_fields()[column]).empty()) {
          return true;
        }
      }
      return false;
    });
    sample_.refuses_copy = true;
    return InputOrigin{.source = get_summary().name, .sample = std::move(sample_)};
  }

  Result<bool> read_events(EventBatch& batch, std::size_t byte_count) override {
    Result<bool> has_more = read_rows(batch, byte_count);
    if (!has_more && !reader_.has_line_terminator()) {
      has_more.error().message += fmt::format("; {}", kTruncationHint);
    }
    return has_more;
  }

  /// No column proves that the rows are in the order of their events.
  [[nodiscard]] bool has_ordered_overlaps() const override { return false; }

  [[nodiscard]] bool has_line_terminator() const { return reader_.has_line_terminator(); }

 private:
  struct CarriedField {
    std::size_t input_index;
    std::size_t output_index;
  };

  void classify_column(std::size_t index) {
    const std::string& name = reader_.get_column_names()[index];
    if (equals_ignoring_case(name, "uncertain") || equals_ignoring_case(name, "input_uncertain")) {
      uncertain_columns_.push_back(index);
    } else if (carries_only_event_ids_ && equals_ignoring_case(name, "event_id") &&
               !event_id_column_) {
      event_id_column_ = index;
    } else if (carries_only_event_ids_) {
      get_summary().warnings.push_back(
          fmt::format("{}: {}: binary output does not have this column", reader_.get_name(), name));
    }
  }

  /// Without an `event_id` column, an event's identifier is its index in the file.
  Result<std::uint64_t> parse_event_id() {
    if (!event_id_column_) {
      return row_count_++;
    }
    const std::string_view text = reader_.get_fields()[*event_id_column_];
    if (const auto event_id = parse_integer<std::uint64_t>(trim_whitespace(text))) {
      return *event_id;
    }
    return reader_.make_field_error(
        *event_id_column_,
        fmt::format("expected an unsigned 64-bit integer for binary output, got \"{}\"", text));
  }

  /// An earlier merge's sources are one source now, so only its marks show their overlaps.
  void inherit_uncertainty(StampedEvent& event) const {
    for (const std::size_t index : uncertain_columns_) {
      const std::string_view text = trim_whitespace(reader_.get_fields()[index]);
      event.is_uncertain |= !text.empty() && text != "0" && !equals_ignoring_case(text, "false");
      event.is_uncertain |= text.empty() && is_unterminated_field(index);
    }
  }

  /// Returns whether the input ends in the current row's field at `index`.
  [[nodiscard]] bool is_unterminated_field(std::size_t index) const {
    return !reader_.has_line_terminator() && index + 1 == reader_.get_fields().size();
  }

  Result<bool> read_rows(EventBatch& batch, std::size_t byte_count) {
    while (batch.get_byte_count() < byte_count) {
      CURLEW_ASSIGN_OR_RETURN(const bool has_row, reader_.read_row());
      if (!has_row) {
        return false;
      }
      if (carries_only_event_ids_) {
        CURLEW_ASSIGN_OR_RETURN(const std::uint64_t event_id, parse_event_id());
        CURLEW_RETURN_IF_ERROR(append_stamp(batch, event_id));
      } else {
        CURLEW_RETURN_IF_ERROR(append_stamp(batch, batch.text.size()));
        append_carried_fields(batch);
      }
      inherit_uncertainty(batch.events.back());
      if (std::optional<std::string> warning = reader_.get_row_warning()) {
        get_summary().warnings.push_back(std::move(*warning));
      }
      if (!reader_.has_line_terminator()) {
        get_summary().warnings.push_back(fmt::format("{}:{}: {}", reader_.get_name(),
                                                     reader_.get_line_number(), kTruncationHint));
      }
    }
    return true;
  }

  Result<> append_stamp(EventBatch& batch, std::uint64_t payload) {
    const auto fields = reader_.get_fields();
    Stamp stamp;
    if (!parse_full_width_time(fields[stamp_columns_[0]], stamp.time_ns) ||
        !parse_full_width_time(fields[stamp_columns_[1]], stamp.earliest_ns) ||
        !parse_full_width_time(fields[stamp_columns_[2]], stamp.latest_ns)) {
      if (std::ranges::all_of(stamp_columns_, [fields](std::size_t index) {
            return trim_whitespace(fields[index]).empty();
          })) {
        append_unsynchronized(batch, get_last_time_ns(), payload);
        return {};
      }
      CURLEW_ASSIGN_OR_RETURN(stamp.time_ns, reader_.parse_integer(stamp_columns_[0]));
      CURLEW_ASSIGN_OR_RETURN(stamp.earliest_ns, reader_.parse_integer(stamp_columns_[1]));
      CURLEW_ASSIGN_OR_RETURN(stamp.latest_ns, reader_.parse_integer(stamp_columns_[2]));
    }
    // A prefix of earliest_ns passes the interval check, so the value is complete only if one more
    // digit would make it exceed time_ns.
    if (is_unterminated_field(stamp_columns_[1]) && stamp.earliest_ns > 0 &&
        stamp.earliest_ns <= stamp.time_ns / 10) {
      return reader_.make_field_error(
          stamp_columns_[1],
          fmt::format("{} has fewer digits than time_ns {}", stamp.earliest_ns, stamp.time_ns));
    }
    if (!append_synchronized(batch, stamp, payload)) {
      return reader_.make_field_error(stamp_columns_[0], describe_rejection(stamp));
    }
    return {};
  }

  void append_carried_fields(EventBatch& batch) const {
    std::size_t field_count = 0;
    for (const CarriedField& field : carried_fields_) {
      for (; field_count <= field.output_index; ++field_count) {
        batch.text += ',';
      }
      append_csv_field(batch.text, reader_.get_fields()[field.input_index]);
    }
    for (; field_count < columns_.get_names().size(); ++field_count) {
      batch.text += ',';
    }
    // Quoting at most doubles a row, so the size is below the mask.
    StampedEvent& event = batch.events.back();
    event.text_size = (batch.text.size() - event.payload) & StampedEvent::kMaxTextSize;
  }

  CsvReader reader_;
  ContentSample sample_;
  CarriedColumns& columns_;
  bool carries_only_event_ids_;
  std::uint64_t row_count_ = 0;
  std::array<std::size_t, 3> stamp_columns_{};
  std::optional<std::size_t> event_id_column_;
  std::vector<std::size_t> uncertain_columns_;
  std::vector<CarriedField> carried_fields_;
};

}  // namespace

Result<std::unique_ptr<StampReader>> open_csv_stamps(InputFile file, CarriedColumns& columns,
                                                     const MergeOptions& options) {
  ContentSample sample = ContentSample::peek_file(file);
  const auto input = std::make_shared<InputFile>(std::move(file));
  const auto read_bytes = [input](std::span<char> buffer) { return input->read_bytes(buffer); };
  Result<CsvReader> csv = CsvReader::open_stream(input->get_path(), read_bytes, kReadBufferSize);
  if (!csv) {
    return make_defective_reader(csv.error());
  }
  auto reader = std::make_unique<CsvStampReader>(std::move(*csv), columns,
                                                 options.carries_only_event_ids, std::move(sample));
  const Result<> header_result = reader->find_columns();
  if (!header_result && !reader->has_line_terminator()) {
    return make_defective_reader(
        fmt::format("{}; {}", header_result.error().message, kTruncationHint));
  }
  CURLEW_RETURN_IF_ERROR(header_result);
  return reader;
}

}  // namespace curlew
