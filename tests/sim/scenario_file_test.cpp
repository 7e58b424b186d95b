#include "bench/sim/scenario_file.h"

#include <gmock/gmock.h>

#include "bench/sim/scenario_scaling.h"
#include "support/test_scenario.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

std::string get_error(const std::string& text) {
  const Result<Scenario> scenario = parse_scenario(text, "s.toml");
  return scenario ? "" : scenario.error().message;
}

std::string get_event_error(const std::string& events) {
  return get_error(make_scenario_text("duration = '1h'\nevent = [" + events + "]"));
}

std::string get_error_after_edit(std::string_view old_text, std::string_view new_text) {
  const std::string text = make_scenario_text("duration = '1h'");
  const std::size_t index = text.find(old_text);
  return get_error(
      fmt::format("{}{}{}", text.substr(0, index), new_text, text.substr(index + old_text.size())));
}

Scenario load_storm() {
  return load_scenario(CURLEW_SOURCE_DIRECTORY "/scenarios/storm.toml").value();
}

TEST(ScenarioFileTest, ReadsValuesAndDefaults) {
  const Scenario storm = load_storm();
  EXPECT_EQ(storm.get_host_count(), 4000);
  EXPECT_EQ(storm.warmup, 6h);
  EXPECT_EQ(storm.get_site_index(3299), 1);
  EXPECT_EQ(storm.get_site_index(3300), 2);
  EXPECT_EQ(storm.find_link(2, 0)->delay, 340us);
  EXPECT_EQ(storm.find_link(0, 0)->utilization, 0.3);
  EXPECT_EQ(std::get<PollLockstep>(storm.events[0].effect).window, 20'200us);
  EXPECT_EQ(std::get<Restart>(storm.events.back().effect).mode, RestartMode::kReboot);
}

TEST(ScenarioFileTest, WritesEveryShippedScenarioBackUnchanged) {
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(CURLEW_SOURCE_DIRECTORY "/scenarios")) {
    if (entry.path().extension() == ".toml") {
      const Result<Scenario> scenario = load_scenario(entry.path());
      ASSERT_TRUE(scenario) << scenario.error().message;
      const std::string text = format_scenario(*scenario);
      EXPECT_EQ(format_scenario(parse_scenario(text, "copy").value()), text);
    }
  }
}

TEST(ScenarioFileTest, WritesNamesAsText) {
  Scenario scenario = make_test_scenario();
  scenario.sites[0].name = R"(Zürich "1" \ #)";
  scenario.oscillator.temperature_cycles.clear();
  const Scenario copy = parse_scenario(format_scenario(scenario), "copy").value();
  EXPECT_EQ(copy.sites[0].name, scenario.sites[0].name);
  EXPECT_TRUE(copy.oscillator.temperature_cycles.empty());
}

TEST(ScenarioFileTest, NamesKeyOfInvalidEvent) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"kind = 'flood'", "kind: unknown value"},
      {"probability = 1", "kind: required key is missing"},
      {"kind = 'loss', probability = 2", "probability: must be between 0 and 1"},
      {"kind = 'loss', probability = 1, celsius = 1", "celsius: unknown key"},
      {"kind = 'server_outage', servers = ['z9']", "servers: unknown value \"z9\""},
      {"kind = 'server_outage', sites = ['z']", "sites: unknown value \"z\""},
      {"kind = 'server_outage', hosts = [0, 8]", "hosts: must be between 0 and 7, got 8"},
      {"kind = 'server_outage', hosts = [3, 2]", "hosts: must be between 3 and 7, got 2"},
      {"kind = 'server_outage', count = 2", "count: a count above 1 requires"},
      {"kind = 'server_outage', every = '1m'", "count: required key is missing"},
      {"kind = 'server_outage', every = '300d', count = 99999", "count: the last occurrence"},
      {"kind = 'pause'", "duration: required key is missing"},
      {"kind = 'server_error', amplitude = '1ms'", "period: required key is missing"},
      {"kind = 'route_change', reverse = '-19us'", "reverse: the delay must stay positive"},
      {"kind = 'leap_second'", "at: a leap second must end a UTC month"}};
  for (const auto& [keys, expected] : cases) {
    EXPECT_THAT(get_event_error("{at = '1m', " + keys + "}"),
                StartsWith("s.toml:2: event." + expected));
  }
}

TEST(ScenarioFileTest, ChecksSumOfOverlappingRouteChanges) {
  const std::string detour =
      "{at = '1m', duration = '9m', kind = 'route_change', forward = '3ms'},";
  const std::string shortcut = "{at = '2m', kind = 'route_change', forward = '-2ms'";
  EXPECT_EQ(get_event_error(detour + shortcut + ", duration = '8m'}"), "");
  EXPECT_THAT(get_event_error(detour + shortcut + "}"), HasSubstr("must stay positive"));
}

TEST(ScenarioFileTest, RejectsInconsistentTopology) {
  EXPECT_THAT(get_error_after_edit("a2", "A1"), HasSubstr(":4: server.name: duplicate name"));
  EXPECT_THAT(get_error_after_edit(R"("b", "b")", R"("b", "a")"), HasSubstr("duplicate link"));
  EXPECT_THAT(get_error_after_edit(R"({between = ["a", "a"], delay = "20us"},)", ""),
              HasSubstr(R"(no [[link]] between "a" and "a")"));
  EXPECT_THAT(get_error_after_edit("hosts = 4", "hosts = 1000000"), HasSubstr("got 1000004"));
  EXPECT_THAT(get_error_after_edit("'1h'", "'1h'\nwarmup = '1h'"), HasSubstr(":2: warmup: "));
  EXPECT_THAT(get_error(""), HasSubstr("s.toml:1: name: required key is missing"));
}

TEST(ScaleScenarioTest, KeepsRangesAlignedWithSites) {
  const Scenario scaled = scale_scenario(load_storm(), 40);
  EXPECT_EQ(scaled.sites[1].host_count, 13);
  EXPECT_EQ(scaled.sites[1].background_host_count, 1287);
  EXPECT_EQ(scaled.events[3].hosts->first, 20);
  EXPECT_EQ(scaled.events[3].hosts->last + 1, scaled.events[4].hosts->first);
  EXPECT_EQ(scaled.events[4].hosts->last, 32);
}

TEST(ScaleScenarioTest, YieldsValidScenarioAtAnySize) {
  for (const std::size_t host_count : {1, 2, 3, 17, 3999, 40'000}) {
    const Scenario scaled = scale_scenario(load_storm(), host_count);
    EXPECT_EQ(scaled.get_host_count(), host_count);
    EXPECT_EQ(get_error(format_scenario(scaled)), "");
  }
}

}  // namespace
}  // namespace curlew::sim
