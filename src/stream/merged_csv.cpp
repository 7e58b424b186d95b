#include <fmt/format.h>

#include <algorithm>

#include "common/csv.h"
#include "stream/decimal_digits.h"
#include "stream/merged_output.h"

namespace curlew {
namespace {

/// The constant parts of one source's rows.
struct RowLayout {
  std::size_t commas_before_event_id = 0;  ///< 0 if the source has no event identifiers.
  std::string tail;  ///< From the last carried field to the `uncertain` field.
};

RowLayout make_row_layout(std::string_view source, std::optional<std::size_t> event_id_column,
                          std::size_t column_count) {
  RowLayout layout{.tail = ","};
  if (event_id_column) {
    layout.commas_before_event_id = *event_id_column + 1;
    layout.tail.append(column_count - *event_id_column - 1, ',');
  }
  append_csv_field(layout.tail, source);
  layout.tail += ',';
  return layout;
}

/// Writes the fields of kEstimateColumns, with a comma before each.
char* write_estimate(char* output, const StampedEvent& event, TimeFormatter& formatter) {
  if (event.estimate_kind == EstimateKind::kNone) [[likely]] {
    return std::fill_n(output, kEstimateColumns.size(), ',');
  }
  *output++ = ',';
  output = formatter.write_time(output, event.stamp.time_ns);
  for (const std::int64_t time_ns : {event.stamp.earliest_ns, event.stamp.latest_ns}) {
    *output++ = ',';
    if (event.estimate_kind == EstimateKind::kProved) {
      output = formatter.write_time(output, time_ns);
    }
  }
  *output++ = ',';
  return std::ranges::copy(get_estimate_kind_name(event.estimate_kind), output).out;
}

std::string_view format_rows(std::span<const RowLayout> layouts, bool has_estimates,
                             const EventBatch& batch, std::vector<char>& buffer) {
  // Four integers, eight commas, an estimate kind, the `uncertain` field and the line feed.
  constexpr std::size_t kMaxFixedSize =
      4 * kMaxIntegerSize + 8 +
      std::ranges::max(kEstimateKindNames, {}, &std::string_view::size).size() + 2;
  TimeFormatter formatter;
  std::size_t size = 0;
  for (const StampedEvent& event : batch.events) {
    const RowLayout& layout = layouts[event.source_index];
    const std::size_t max_size =
        size + kMaxFixedSize + layout.commas_before_event_id + event.text_size + layout.tail.size();
    if (max_size > buffer.size()) [[unlikely]] {
      buffer.resize(max_size + max_size / 8);
    }
    char* output = buffer.data() + size;
    for (const std::int64_t time_ns :
         {event.stamp.time_ns, event.stamp.earliest_ns, event.stamp.latest_ns}) {
      output = event.is_synchronized ? formatter.write_time(output, time_ns) : output;
      *output++ = ',';
    }
    if (layout.commas_before_event_id > 0) {
      output = std::fill_n(output, layout.commas_before_event_id - 1, ',');
      output = write_unsigned(output, event.payload);
    } else {
      output = std::ranges::copy(batch.get_text(event), output - 1).out;
    }
    output = std::ranges::copy(layout.tail, output).out;
    *output++ = event.is_uncertain ? '1' : '0';
    output = has_estimates ? write_estimate(output, event, formatter) : output;
    *output++ = '\n';
    size = output - buffer.data();
  }
  return {buffer.data(), size};
}

std::string format_header_row(std::span<const std::string> column_names, bool has_estimates) {
  std::string header = "time_ns,earliest_ns,latest_ns,";
  for (const std::string& name : column_names) {
    append_csv_field(header, name);
    header += ',';
  }
  header += "source,uncertain";
  if (has_estimates) {
    header += fmt::format(",{}", fmt::join(kEstimateColumns, ","));
  }
  return header + '\n';
}

BatchEncoder make_row_encoder(std::vector<RowLayout> layouts, bool has_estimates) {
  return
      [layouts = std::move(layouts), has_estimates](EventBatch& batch, std::vector<char>& buffer) {
        return format_rows(layouts, has_estimates, std::exchange(batch, {}), buffer);
      };
}

}  // namespace

std::string format_csv_header(const StampMerger& merger) {
  const CarriedColumns& columns = merger.get_carried_columns();
  return format_header_row(columns.get_names(), columns.has_estimate_columns());
}

BatchEncoder make_csv_encoder(const StampMerger& merger) {
  const CarriedColumns& columns = merger.get_carried_columns();
  std::vector<RowLayout> layouts;
  for (const MergeSource& source : merger.get_sources()) {
    layouts.push_back(make_row_layout(source.get_summary().source,
                                      source.get_reader().get_event_id_column(),
                                      columns.get_names().size()));
  }
  return make_row_encoder(std::move(layouts), columns.has_estimate_columns());
}

std::string format_stamp_csv_header() {
  return format_header_row(std::array{std::string("event_id")}, true);
}

BatchEncoder make_csv_encoder(std::span<const std::string> source_names) {
  std::vector<RowLayout> layouts;
  for (const std::string& name : source_names) {
    layouts.push_back(make_row_layout(name, 0, 1));
  }
  return make_row_encoder(std::move(layouts), true);
}

}  // namespace curlew
