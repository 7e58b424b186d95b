#include "merger/stream_settings.h"

#include <algorithm>
#include <filesystem>
#include <set>
#include <span>

#include "common/duration_text.h"
#include "common/text.h"
#include "common/time_text.h"

namespace curlew {
namespace {

/// Splits at blanks outside double quotes, and drops a comment.
Result<std::vector<std::string_view>> split_source_fields(std::string_view line) {
  std::vector<std::string_view> fields;
  for (line = trim_whitespace(line); !line.empty() && line[0] != '#';
       line = trim_whitespace(line)) {
    const bool is_quoted = line[0] == '"';
    line.remove_prefix(is_quoted ? 1 : 0);
    const std::size_t end = line.find_first_of(is_quoted ? "\"" : " \t");
    if (is_quoted && end == std::string_view::npos) {
      return make_input_error("a double quote is not closed");
    }
    fields.push_back(line.substr(0, end));
    line.remove_prefix(fields.back().size() + (is_quoted ? 1 : 0));
  }
  return fields;
}

Result<StreamSource> parse_source_fields(std::span<const std::string_view> fields) {
  if (fields.size() < 2 || fields[0].empty() || fields[1].empty()) {
    return make_input_error("expected NAME LOCATION [from=TIME] [to=TIME]");
  }
  if (fields[0].find('/') != std::string_view::npos ||
      std::ranges::any_of(fields[0], is_control_character)) {
    return make_input_error("NAME must have no slash and no control character");
  }
  StreamSource source{.name = std::string(fields[0]), .location = std::string(fields[1])};
  for (const std::string_view field : fields.subspan(2)) {
    if (field.starts_with("from=")) {
      CURLEW_ASSIGN_OR_RETURN(source.lifetime.begin_ns, parse_stream_time("from", field.substr(5)));
    } else if (field.starts_with("to=")) {
      CURLEW_ASSIGN_OR_RETURN(source.lifetime.end_ns, parse_stream_time("to", field.substr(3)));
    } else {
      return make_input_error(
          "only from=TIME and to=TIME may follow LOCATION; put a path with spaces in double "
          "quotes");
    }
  }
  if (source.lifetime.begin_ns >= source.lifetime.end_ns) {
    return make_input_error("to must be after from");
  }
  return source;
}

}  // namespace

std::int64_t SliceGrid::get_slice_index(std::int64_t time_ns) const {
  return std::clamp<std::int64_t>(time_ns, 0, kStreamLimit) / length_ns;
}

SliceRange SliceGrid::get_slices(const StreamInterval& interval) const {
  return {get_slice_index(interval.begin_ns),
          interval.end_ns > 0 ? get_slice_index(interval.end_ns - 1) + 1 : 0};
}

Result<std::vector<StreamSource>> parse_source_list(std::string_view text,
                                                    std::string_view file_name) {
  std::vector<StreamSource> sources;
  std::set<std::string> names;
  std::set<std::filesystem::path> locations;
  const auto add_source = [&](std::string_view line) -> Result<> {
    CURLEW_ASSIGN_OR_RETURN(const auto fields, split_source_fields(line));
    if (fields.empty()) {
      return {};
    }
    CURLEW_ASSIGN_OR_RETURN(StreamSource source, parse_source_fields(fields));
    if (!names.insert(source.name).second) {
      return make_input_error("the name {} is used twice", source.name);
    }
    if (!locations.insert((std::filesystem::path(source.location) / "").lexically_normal())
             .second) {
      return make_input_error("{} has the location of an earlier source", source.name);
    }
    sources.push_back(std::move(source));
    return {};
  };
  std::size_t line_number = 0;
  for (const std::string_view line : split_lines(text)) {
    ++line_number;
    if (const Result<> result = add_source(line); !result) {
      return make_input_error("{}:{}: {}", file_name, line_number, result.error().message);
    }
  }
  if (sources.empty()) {
    return make_input_error("{}: the file has no source", file_name);
  }
  std::ranges::sort(sources, {}, &StreamSource::name);
  return sources;
}

Result<> check_settings_change(const StreamSettings& stored, const StreamSettings& next) {
  if (stored.grid != next.grid) {
    return make_input_error(
        "--slice-length is {}, but the output directory has slices of {}; another length needs "
        "new output directories",
        format_duration(Duration{next.grid.length_ns}),
        format_duration(Duration{stored.grid.length_ns}));
  }
  if (const std::uint32_t copy_count = std::min(stored.copy_count, stored.merger_count);
      copy_count != 0 && next.merger_count + copy_count <= stored.merger_count) {
    return make_input_error(
        "{} of {} mergers were removed, but a slice has only {} {}; first raise --copies, or "
        "remove "
        "fewer mergers, and wait until curlew_stream_queued_slices is 0",
        stored.merger_count - next.merger_count, stored.merger_count, copy_count,
        copy_count == 1 ? "copy" : "copies");
  }
  return {};
}

Result<std::int64_t> parse_stream_time(std::string_view name, std::string_view text) {
  constexpr std::int64_t kMinTimeNs = 100'000'000'000'000'000;  // In 1973.
  std::optional<std::int64_t> time_ns = parse_integer<std::int64_t>(trim_whitespace(text));
  if (!time_ns) {
    const Result<UnixTime> time = parse_time(text);
    if (!time) {
      return make_input_error("{}: not Unix nanoseconds, so {}", name, time.error().message);
    }
    time_ns = time->time_since_epoch().count();
  }
  if (*time_ns < kMinTimeNs || *time_ns >= kStreamLimit) {
    return make_input_error("{} must be from 1974 to 2115, in Unix nanoseconds or RFC 3339, got {}",
                            name, text);
  }
  return *time_ns;
}

}  // namespace curlew
