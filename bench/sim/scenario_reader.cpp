#include <algorithm>
#include <chrono>
#include <initializer_list>
#include <iterator>
#include <map>
#include <utility>

#include "bench/sim/delay_recording.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_schema.h"
#include "bench/sim/scenario_validation.h"
#include "common/text.h"
#include "common/time_text.h"
#include "common/toml_reader.h"
#include "host/route_floors_toml.h"

namespace curlew::sim {
namespace {

using schema::Presence;
using enum schema::Presence;

constexpr std::size_t kMaxNameLength = 200;

/// The visitor that reads each field from one table. An absent key leaves the field unchanged.
class FieldReader {
 public:
  /// `scenario` holds the sites and servers that the table may name.
  FieldReader(TomlValue table, const Scenario& scenario) : table_(table), scenario_(scenario) {}

  void visit_name(std::string_view key, std::string& name) {
    const TomlValue value = table_.require_key(key);
    name = std::string(trim_whitespace(value.get_string()));
    if (name.empty() || name.size() > kMaxNameLength ||
        std::ranges::any_of(name, is_control_character)) {
      value.report_error(
          fmt::format("must have 1 to {} bytes and no control characters", kMaxNameLength));
    }
  }

  /// Reads an optional name in lower case.
  void visit_label(std::string_view key, std::string& label) {
    if (table_.find_key(key).is_present()) {
      visit_name(key, label);
      label = to_lower_case(label);
    }
  }

  void visit_integer(std::string_view key, std::uint64_t& field, std::int64_t min, std::int64_t max,
                     Presence presence = kOptional) {
    field = get_value(key, presence).get_integer(min, max, static_cast<std::int64_t>(field));
  }

  void visit_integer(std::string_view key, std::optional<std::size_t>& field, std::int64_t min,
                     std::int64_t max) {
    if (table_.find_key(key).is_present()) {
      visit_integer(key, field.emplace(), min, max);
    }
  }

  void visit_boolean(std::string_view key, bool& field) {
    field = table_.find_key(key).get_boolean(field);
  }

  void visit_route_floors(RouteFloors& floors) { floors = read_route_floors(table_); }

  void visit_number(std::string_view key, double& field, double min, double max,
                    Presence presence = kOptional) {
    field = get_value(key, presence).get_number(min, max, field);
  }

  /// `field` is a Duration or an optional one.
  void visit_duration(std::string_view key, auto& field, Duration min, Duration max,
                      Presence presence = kOptional) {
    if (const TomlValue value = get_value(key, presence); value.is_present()) {
      field = value.get_duration(min, max, min);
    }
  }

  void visit_time(std::string_view key, UnixTime& field) {
    using namespace std::chrono_literals;
    const TomlValue value = table_.find_key(key);
    const Result<UnixTime> time = parse_time(value.get_string(format_time(field)));
    if (!time) {
      value.report_error(time.error().message);
    } else if (*time < std::chrono::sys_days{2026y / 1 / 1} ||
               *time >= std::chrono::sys_days{2090y / 1 / 1}) {
      value.report_error(
          fmt::format("year must be between 2026 and 2089, got {}", format_time(*time)));
    } else {
      field = *time;
    }
  }

  template <typename Choice>
  void visit_choice(std::string_view key, Choice& field,
                    std::initializer_list<std::string_view> names, Presence presence = kOptional) {
    field = static_cast<Choice>(
        get_value(key, presence).get_choice(names, static_cast<std::size_t>(field)));
  }

  void visit_range(std::string_view key, UniformRange& range, double limit) {
    if (const std::vector ends = get_range_ends(table_.find_key(key)); !ends.empty()) {
      range.low = ends[0].get_number(-limit, limit, range.low);
      range.high = ends[1].get_number(range.low, limit, range.high);
    }
  }

  /// The key is required.
  void visit_duration_range(std::string_view key, DurationRange& range, Duration min,
                            Duration max) {
    if (const std::vector ends = get_range_ends(table_.require_key(key)); !ends.empty()) {
      range.low = ends[0].get_duration(min, max, min);
      range.high = ends[1].get_duration(range.low, max, range.low);
    }
  }

  void visit_path(std::string_view key, std::filesystem::path& path) {
    const TomlValue value = table_.find_key(key);
    path = value.get_string();
    if (value.is_present() &&
        (path.empty() || std::ranges::any_of(path.native(), is_control_character))) {
      value.report_error("must be a file name without control characters");
    }
  }

  void visit_hosts(std::string_view key, std::optional<HostRange>& hosts) {
    const std::vector<TomlValue> ends = table_.find_key(key).get_elements(2, 2);
    if (!ends.empty()) {
      const auto max_index = static_cast<std::int64_t>(scenario_.get_host_count()) - 1;
      const std::int64_t first = ends[0].get_integer(0, max_index);
      hosts = HostRange{static_cast<std::size_t>(first),
                        static_cast<std::size_t>(ends[1].get_integer(first, max_index))};
    }
  }

  void visit_site(std::string_view key, std::size_t& index) {
    index = find_name_index(table_.require_key(key), scenario_.sites);
  }

  void visit_sites(std::string_view key, std::vector<std::size_t>& indexes, std::size_t min_count,
                   std::size_t max_count) {
    const TomlValue names = get_value(key, min_count > 0 ? kRequired : kOptional);
    for (const TomlValue name : names.get_elements(min_count, max_count)) {
      indexes.push_back(find_name_index(name, scenario_.sites));
    }
  }

  void visit_servers(std::string_view key, std::vector<std::size_t>& indexes) {
    for (const TomlValue name :
         table_.find_key(key).get_elements(0, schema::kMaxTotalServerCount)) {
      indexes.push_back(find_name_index(name, scenario_.servers));
    }
  }

 private:
  static std::vector<TomlValue> get_range_ends(TomlValue value) {
    return value.is_array() ? value.get_elements(2, 2) : std::vector(2, value);
  }

  static std::size_t find_name_index(TomlValue name, const auto& items) {
    std::vector<std::string_view> names;
    names.reserve(items.size());
    for (const auto& item : items) {
      names.push_back(item.name);
    }
    return name.get_choice(names);
  }

  TomlValue get_value(std::string_view key, Presence presence) {
    return presence == kRequired ? table_.require_key(key) : table_.find_key(key);
  }

  TomlValue table_;
  const Scenario& scenario_;
};

template <std::size_t... kIndexes>
Effect make_default_effect(std::size_t kind_index, std::index_sequence<kIndexes...> /*indexes*/) {
  return std::array{Effect(std::in_place_index<kIndexes>)...}[kind_index];
}

void read_fields(TomlValue table, const Scenario& scenario, auto& item) {
  FieldReader reader(table, scenario);
  schema::visit_fields(reader, item);
}

template <typename Item>
std::vector<Item> read_items(const std::vector<TomlValue>& tables, const Scenario& scenario) {
  std::vector<Item> items(tables.size());
  for (std::size_t index = 0; index < tables.size(); ++index) {
    read_fields(tables[index], scenario, items[index]);
  }
  return items;
}

Event read_event(TomlValue table, const Scenario& scenario, bool is_condition) {
  const TomlValue kind = table.require_key("kind");
  const std::size_t kind_index = kind.get_choice(schema::kKindNames);
  Event event{.is_condition = is_condition};
  for (std::size_t index = 0; index < schema::kKindNames.size(); ++index) {
    // If `kind` is missing, the keys of every kind count as known.
    if (index == kind_index || !kind.is_present()) {
      event.effect =
          make_default_effect(index, std::make_index_sequence<schema::kKindNames.size()>{});
      read_fields(table, scenario, event);
      std::visit([&](auto& effect) { read_fields(table, scenario, effect); }, event.effect);
    }
  }
  if (is_condition && kind.is_present() &&
      (event.is_instantaneous() || event.requires_duration())) {
    kind.report_error(fmt::format(R"("{}" cannot last for the whole run; use an [[event]])",
                                  get_kind_name(event)));
  }
  // The timeline skips an empty interval, but a restart without downtime must still happen.
  if (event.duration == Duration::zero()) {
    event.duration = Duration{1};
  }
  return event;
}

Scenario read_scenario(TomlValue root) {
  Scenario scenario;
  read_fields(root, scenario, scenario);
  scenario.relays = {.dscp = scenario.dscp, .hardware_timestamps = scenario.hardware_timestamps};
  read_fields(root.find_key("relays"), scenario, scenario.relays);
  const TomlValue oscillator = root.find_key("oscillator");
  read_fields(oscillator, scenario, scenario.oscillator);
  if (const TomlValue cycles = oscillator.find_key("temperature_cycles"); cycles.is_present()) {
    scenario.oscillator.temperature_cycles =
        read_items<TemperatureCycle>(cycles.get_elements(0, schema::kMaxCycleCount), scenario);
  }
  ScenarioTables tables{
      .root = root,
      .sites = root.require_key("site").get_elements(1, schema::kMaxSiteCount),
      .servers = root.require_key("server").get_elements(1, schema::kMaxTotalServerCount),
      .links = root.find_key("link").get_elements(0, schema::kMaxLinkCount),
      .events = root.find_key("condition").get_elements(0, schema::kMaxEventCount)};
  const std::size_t condition_count = tables.events.size();
  std::ranges::copy(
      root.find_key("event").get_elements(0, schema::kMaxEventCount - condition_count),
      std::back_inserter(tables.events));
  scenario.sites = read_items<Site>(tables.sites, scenario);
  scenario.servers = read_items<Server>(tables.servers, scenario);
  scenario.links = read_items<Link>(tables.links, scenario);
  for (std::size_t index = 0; index < tables.events.size() && !root.has_error(); ++index) {
    scenario.events.push_back(read_event(tables.events[index], scenario, index < condition_count));
  }
  validate_scenario(scenario, tables);
  return scenario;
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, std::string_view file_name) {
  Scenario scenario;
  CURLEW_RETURN_IF_ERROR(
      read_toml_text(text, file_name, [&](TomlValue root) { scenario = read_scenario(root); }));
  return scenario;
}

Result<Scenario> load_scenario(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxTomlByteCount));
  CURLEW_ASSIGN_OR_RETURN(Scenario scenario, parse_scenario(text, path.string()));
  std::map<std::filesystem::path, std::shared_ptr<const DelayRecording>> recordings;
  for (Link& link : scenario.links) {
    if (link.recorded_delays.empty()) {
      continue;
    }
    // An absolute path stays valid in a copy of the scenario.
    link.recorded_delays = std::filesystem::absolute(path.parent_path() / link.recorded_delays);
    auto& recording = recordings[link.recorded_delays];
    if (!recording) {
      CURLEW_ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open_file(link.recorded_delays));
      CURLEW_ASSIGN_OR_RETURN(DelayRecording rows, DelayRecording::read_rows(reader));
      recording = std::make_shared<DelayRecording>(std::move(rows));
    }
    link.recording = recording;
  }
  return scenario;
}

}  // namespace curlew::sim
