#include "bench/sim/delay_recording.h"

#include <algorithm>
#include <charconv>
#include <chrono>
#include <map>
#include <utility>

#include "common/text.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;

/// Admits Unix times.
constexpr Duration kMaxSendTime = 4'000'000'000s;

Result<Duration> parse_field(const CsvReader& reader, std::size_t column_index, Duration unit,
                             Duration max) {
  const std::string_view text = trim_whitespace(reader.get_fields()[column_index]);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool is_in_range = value >= 0 && value <= static_cast<double>(max / unit);
  if (error != std::errc{} || end != text.end() || !is_in_range) {
    return reader.make_field_error(
        column_index, fmt::format(R"(expected a number from 0 to {}, got "{}")", max / unit, text));
  }
  return round_to_duration(value * to_nanoseconds(unit));
}

}  // namespace

Result<DelayRecording> DelayRecording::read_rows(CsvReader& reader) {
  CURLEW_ASSIGN_OR_RETURN(const std::size_t time_column, reader.find_column("send_time_s"));
  CURLEW_ASSIGN_OR_RETURN(const std::size_t server_column, reader.find_column("server_index"));
  std::array<std::size_t, 2> delay_columns{};
  CURLEW_ASSIGN_OR_RETURN(delay_columns[0], reader.find_column("forward_us"));
  CURLEW_ASSIGN_OR_RETURN(delay_columns[1], reader.find_column("reverse_us"));

  DelayRecording recording;
  std::map<std::int64_t, Series> series_by_server;
  Duration end_time{};
  std::size_t row_count = 0;
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_row, reader.read_row());
    if (!has_row) {
      break;
    }
    if (++row_count > kMaxRowCount) {
      return make_input_error("{}: the file exceeds the limit of {} rows", reader.get_name(),
                              kMaxRowCount);
    }
    CURLEW_ASSIGN_OR_RETURN(const std::int64_t server_index, reader.parse_integer(server_column));
    Series& series = series_by_server[server_index];
    Row& row = series.rows.emplace_back();
    CURLEW_ASSIGN_OR_RETURN(row.send_time, parse_field(reader, time_column, 1s, kMaxSendTime));
    for (std::size_t index = 0; index < delay_columns.size(); ++index) {
      if (!trim_whitespace(reader.get_fields()[delay_columns[index]]).empty()) {
        CURLEW_ASSIGN_OR_RETURN(const Duration delay,
                                parse_field(reader, delay_columns[index], 1us, kMaxDelay));
        row.delays[index] = delay;
        series.min_delays[index] = std::min(series.min_delays[index], delay);
      }
    }
    recording.start_time_ = std::min(recording.start_time_, row.send_time);
    end_time = std::max(end_time, row.send_time);
  }
  if (row_count == 0) {
    return make_input_error("{}: the file has no rows", reader.get_name());
  }
  for (auto& [server_index, series] : series_by_server) {
    std::ranges::stable_sort(series.rows, {}, &Row::send_time);
    recording.series_.push_back(std::move(series));
  }
  // The last row lasts as long as a typical one.
  const Duration span = end_time - recording.start_time_;
  recording.period_ =
      span + span / static_cast<std::int64_t>(
                        std::max<std::size_t>(row_count / recording.series_.size(), 2) - 1);
  recording.period_ = std::max(recording.period_, Duration{1});
  return recording;
}

std::optional<Duration> DelayRecording::find_delay(std::size_t series_index, Direction direction,
                                                   ScenarioTime time) const {
  const std::vector<Row>& rows = series_[series_index % series_.size()].rows;
  const auto next_row =
      std::ranges::upper_bound(rows.begin() + 1, rows.end(), time % period_, {},
                               [this](const Row& row) { return row.send_time - start_time_; });
  return std::prev(next_row)->delays[static_cast<std::size_t>(direction)];
}

void DelayRecording::write_contents(ByteWriter& writer) const {
  // The other members follow from the rows.
  writer.write_number(series_.size());
  for (const Series& series : series_) {
    writer.write_number(series.rows.size());
    for (const auto& [send_time, delays] : series.rows) {
      writer.write_number(send_time.count());
      for (const std::optional<Duration>& delay : delays) {
        writer.write_number(delay.value_or(kNever).count());
      }
    }
  }
}

}  // namespace curlew::sim
