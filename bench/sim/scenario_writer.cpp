#include <fmt/format.h>

#include <initializer_list>
#include <iomanip>
#include <sstream>

#include "bench/sim/delay_recording.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_schema.h"
#include "common/duration_text.h"
#include "common/text.h"
#include "common/time_text.h"
#include "host/route_floors_toml.h"

namespace curlew::sim {
namespace {

/// Names have no control characters, so only quotes and backslashes need an escape.
std::string quote_text(std::string_view text) {
  std::ostringstream stream;
  stream << std::quoted(text);
  return stream.str();
}

/// The visitor that formats each field. It ignores the arguments that state limits.
class FieldWriter {
 public:
  explicit FieldWriter(const Scenario& scenario) : scenario_(scenario) {}

  /// Takes a copy because visit_fields() needs a mutable table.
  void write_table(std::string_view header, auto table) {
    text_ += header;
    schema::visit_fields(*this, table);
  }

  void write_effect(const Effect& effect) {
    std::visit([&](const auto& fields) { write_table("", fields); }, effect);
  }

  void visit_name(std::string_view key, std::string_view name) { write_key(key, quote_text(name)); }
  void visit_label(std::string_view key, std::string_view label) {
    if (!label.empty()) {
      visit_name(key, label);
    }
  }
  void visit_integer(std::string_view key, std::optional<std::uint64_t> value, auto...) {
    if (value) {
      write_key(key, *value);
    }
  }
  void visit_boolean(std::string_view key, bool value) { write_key(key, value); }
  void visit_route_floors(const RouteFloors& floors) { text_ += format_route_floors(floors); }
  void visit_number(std::string_view key, double value, auto...) { write_key(key, value); }
  void visit_time(std::string_view key, UnixTime time) { visit_name(key, format_time(time)); }
  void visit_duration(std::string_view key, std::optional<Duration> duration, auto...) {
    if (duration) {
      visit_name(key, format_duration(*duration));
    }
  }
  void visit_choice(std::string_view key, auto value, std::initializer_list<std::string_view> names,
                    auto...) {
    visit_name(key, names.begin()[static_cast<std::size_t>(value)]);
  }
  void visit_range(std::string_view key, UniformRange range, auto...) {
    write_key(key, fmt::format("[{}, {}]", range.low, range.high));
  }
  void visit_duration_range(std::string_view key, DurationRange range, auto...) {
    if (range.low == range.high) {
      visit_duration(key, range.low);
    } else {
      write_key(key, fmt::format(R"(["{}", "{}"])", format_duration(range.low),
                                 format_duration(range.high)));
    }
  }
  void visit_path(std::string_view key, const std::filesystem::path& path) {
    visit_label(key, path.string());
  }
  void visit_hosts(std::string_view key, const std::optional<HostRange>& hosts) {
    if (hosts) {
      write_key(key, fmt::format("[{}, {}]", hosts->first, hosts->last));
    }
  }
  void visit_site(std::string_view key, std::size_t index) {
    visit_name(key, scenario_.sites[index].name);
  }
  void visit_sites(std::string_view key, const std::vector<std::size_t>& indexes, auto...) {
    write_names(key, indexes, scenario_.sites);
  }
  void visit_servers(std::string_view key, const std::vector<std::size_t>& indexes) {
    write_names(key, indexes, scenario_.servers);
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  void write_key(std::string_view key, const auto& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }

  void write_names(std::string_view key, const std::vector<std::size_t>& indexes,
                   const auto& items) {
    std::vector<std::string> names;
    names.reserve(indexes.size());
    for (const std::size_t index : indexes) {
      names.push_back(quote_text(items[index].name));
    }
    if (!names.empty()) {
      write_key(key, fmt::format("[{}]", fmt::join(names, ", ")));
    }
  }

  const Scenario& scenario_;
  std::string text_;
};

}  // namespace

std::string_view get_kind_name(const Event& event) {
  return schema::kKindNames[event.effect.index()];
}

std::string format_event_details(const Scenario& scenario, const Event& event) {
  FieldWriter writer(scenario);
  writer.write_effect(event.effect);
  Event selectors = event;
  schema::visit_selectors(writer, selectors);
  std::vector<std::string_view> lines = split_lines(writer.get_text());
  std::erase_if(lines, [](std::string_view line) {
    return line.ends_with(" 0") || line.ends_with(R"( "0s")") || line == R"(links = "all")";
  });
  return fmt::format("{}", fmt::join(lines, ", "));
}

void write_recordings(const Scenario& scenario, ByteWriter& writer) {
  for (const Link& link : scenario.links) {
    writer.write_number<std::uint8_t>(link.recording ? 1 : 0);
    if (link.recording) {
      link.recording->write_contents(writer);
    }
  }
}

std::string format_scenario(const Scenario& scenario) {
  FieldWriter writer(scenario);
  const auto write_tables = [&](std::string_view key, const auto& tables) {
    for (const auto& table : tables) {
      writer.write_table(fmt::format("\n[[{}]]\n", key), table);
    }
  };
  writer.write_table("", scenario);
  if (scenario.has_relays()) {
    writer.write_table("\n[relays]\n", scenario.relays);
  }
  writer.write_table(scenario.oscillator.temperature_cycles.empty()
                         ? "\n[oscillator]\ntemperature_cycles = []\n"
                         : "\n[oscillator]\n",
                     scenario.oscillator);
  write_tables("oscillator.temperature_cycles", scenario.oscillator.temperature_cycles);
  write_tables("site", scenario.sites);
  write_tables("server", scenario.servers);
  write_tables("link", scenario.links);
  for (const Event& event : scenario.events) {
    writer.write_table(
        fmt::format("\n[[{}]]\nkind = \"{}\"\n", event.is_condition ? "condition" : "event",
                    get_kind_name(event)),
        event);
    writer.write_effect(event.effect);
  }
  return writer.get_text();
}

}  // namespace curlew::sim
