#include <algorithm>
#include <array>
#include <charconv>
#include <map>

#include "common/json.h"
#include "common/text.h"
#include "fleet/fleet_sample.h"

namespace curlew {
namespace {

std::optional<double> parse_sample_value(std::string_view text) {
  text.remove_prefix(text.starts_with('+') ? 1 : 0);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return error == std::errc{} && end == text.end() ? std::optional(value) : std::nullopt;
}

/// Removes `name="value",...}` from `text`.
bool consume_labels(std::string_view& text, FleetLabels& labels) {
  while (!text.starts_with('}')) {
    const std::size_t name_size = text.find("=\"");
    if (name_size == std::string_view::npos) {
      return false;
    }
    std::string value;
    std::size_t index = name_size + 2;
    for (; index < text.size() && text[index] != '"'; ++index) {
      const bool is_escape = text[index] == '\\' && index + 1 < text.size();
      index += is_escape ? 1 : 0;
      value += is_escape && text[index] == 'n' ? '\n' : text[index];
    }
    if (index == text.size()) {
      return false;
    }
    labels.set_label(text.substr(0, name_size), std::move(value));
    text.remove_prefix(index + 1);
    text.remove_prefix(text.starts_with(',') ? 1 : 0);
  }
  text.remove_prefix(1);
  return true;
}

/// Collects the samples of a response without building its document.
class ResponseReader final : public nlohmann::json_sax<nlohmann::json> {
 public:
  explicit ResponseReader(FleetMetric metric) : metric_(metric) {}

  std::vector<FleetSample> samples;
  /// The strings of the top level, with the last of "warnings", and "resultType".
  std::map<std::string, std::string> fields;
  std::size_t value_count = 0;

  bool key(std::string& name) override {
    keys_.back() = std::move(name);
    return true;
  }
  bool string(std::string& text) override {
    if (keys_.size() == 1 || (keys_.size() == 2 && keys_[0] == "warnings")) {
      fields[keys_[0]] = std::move(text);
    } else if (keys_.size() == 2 && keys_[1] == "resultType") {
      fields[keys_[1]] = std::move(text);
    } else if (is_in_series("metric")) {
      samples.back().labels.set_label(keys_[4], std::move(text));
    } else if (is_in_series("value")) {
      const std::optional<double> value = parse_sample_value(text);
      samples.back().value = value.value_or(0);
      ++value_count;
      return value.has_value();
    }
    return true;
  }
  bool start_object(std::size_t /*size*/) override {
    if (keys_.size() == 3 && is_in_result()) {
      samples.push_back({metric_});
    }
    return start_array(0);
  }
  bool start_array(std::size_t /*size*/) override {
    keys_.emplace_back();
    return keys_.size() <= kMaxDepth;
  }
  bool end_object() override { return end_array(); }
  bool end_array() override {
    keys_.pop_back();
    return true;
  }
  bool null() override { return true; }
  bool boolean(bool value) override {
    // VictoriaMetrics sets this instead of a warning.
    if (value && keys_.size() == 1 && keys_[0] == "isPartial") {
      fields["warnings"] = "the result is partial";
    }
    return true;
  }
  bool number_integer(std::int64_t /*value*/) override { return true; }
  bool number_unsigned(std::uint64_t /*value*/) override { return true; }
  bool number_float(double /*value*/, const std::string& /*text*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return false; }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::detail::exception& /*error*/) override {
    return false;
  }

 private:
  static constexpr std::size_t kMaxDepth = 16;

  [[nodiscard]] bool is_in_result() const { return keys_[0] == "data" && keys_[1] == "result"; }
  [[nodiscard]] bool is_in_series(std::string_view key) const {
    return keys_.size() == 5 && keys_[3] == key && is_in_result() && !samples.empty();
  }

  FleetMetric metric_;
  /// The current key of each open object, and an empty one for each open array.
  std::vector<std::string> keys_;
};

}  // namespace

std::string replace_control_characters(std::string_view text) {
  std::string result;
  for (const char character : text) {
    if (result.ends_with('\xc2') && (static_cast<unsigned char>(character) & 0xe0) == 0x80) {
      result.back() = '?';
    } else {
      result += is_control_character(character) ? '?' : character;
    }
  }
  return result;
}

Result<std::vector<FleetSample>> parse_exporter_text(std::string_view text,
                                                     const ObservedHost& host) {
  static const std::map<std::string_view, FleetMetric> metrics_by_name = {
      {"curlew_daemon_up", FleetMetric::kHostCount},
      {"curlew_server_kind", FleetMetric::kPollerCount},
      {"curlew_server_fault_age_seconds", FleetMetric::kFaultAge},
      {"curlew_server_delay_increase_seconds", FleetMetric::kDelayIncrease},
      {"curlew_host_uptime_seconds", FleetMetric::kBootAge}};
  std::vector<FleetSample> samples;
  std::map<std::string_view, FleetSample> last_samples;
  std::size_t line_number = 0;
  for (std::string_view line : split_lines(text)) {
    ++line_number;
    if (!line.starts_with("curlew_")) {
      continue;
    }
    const std::string_view name = line.substr(0, line.find_first_of("{ "));
    line.remove_prefix(name.size());
    FleetSample sample{.labels = {.site = host.site}};
    const bool has_labels = line.starts_with('{');
    line.remove_prefix(has_labels ? 1 : 0);
    const bool are_labels_valid = !has_labels || consume_labels(line, sample.labels);
    line = trim_whitespace(line);
    const std::optional<double> value = parse_sample_value(line.substr(0, line.find(' ')));
    if (!are_labels_valid || !value) {
      return make_failure("line {} is not in the Prometheus text format", line_number);
    }
    sample.labels.instance = host.name;
    sample.value = *value;
    last_samples[name] = sample;
    if (const auto metric = metrics_by_name.find(name); metric != metrics_by_name.end()) {
      sample.metric = metric->second;
      sample.value = sample.metric <= FleetMetric::kPollerCount ? 1 : *value;
      samples.push_back(std::move(sample));
    }
  }
  if (!last_samples.contains("curlew_daemon_up")) {
    return make_failure("the response has no metric curlew_daemon_up");
  }
  FleetLabels labels = last_samples["curlew_daemon_up"].labels;
  labels.limit = last_samples["curlew_limit"].labels.limit;
  const bool is_synchronized = last_samples["curlew_synchronized"].value == 1;
  if (last_samples["curlew_daemon_up"].value != 1) {
    samples.push_back({FleetMetric::kDaemonDown, labels});
  } else {
    if (!is_synchronized) {
      samples.push_back({FleetMetric::kUnsynchronized, labels});
    }
    if (!last_samples.contains("curlew_min_delay_increase_seconds")) {
      samples.push_back({FleetMetric::kOutdatedCount, labels, 1});
    }
  }
  if (is_synchronized && last_samples.contains("curlew_tolerance_seconds") &&
      last_samples["curlew_error_bound_seconds"].value >
          last_samples["curlew_tolerance_seconds"].value) {
    samples.push_back({FleetMetric::kWideBoundCount, labels, 1});
  }
  return samples;
}

Result<std::vector<FleetSample>> parse_query_response(std::string_view body, FleetMetric metric,
                                                      ErrorDetail error_detail) {
  constexpr std::size_t kMaxMessageSize = 300;
  constexpr auto kErrorTypes = std::to_array<std::string_view>(
      {"bad_data", "timeout", "canceled", "execution", "internal", "unavailable"});
  ResponseReader reader(metric);
  const bool is_valid = nlohmann::json::sax_parse(body, &reader);
  for (const char* key : {"error", "warnings"}) {
    if (std::string message = reader.fields[key].substr(0, kMaxMessageSize); !message.empty()) {
      if (error_detail == ErrorDetail::kType) {
        const auto* const type = std::ranges::find(kErrorTypes, reader.fields["errorType"]);
        message = type != kErrorTypes.end() ? *type : key;
      }
      return make_failure("Prometheus reports: {}", replace_control_characters(message));
    }
  }
  if (!is_valid || reader.fields["status"] != "success" ||
      reader.fields["resultType"] != "vector" || reader.value_count != reader.samples.size()) {
    return make_failure("the response is not a query result of Prometheus");
  }
  return std::move(reader.samples);
}

}  // namespace curlew
