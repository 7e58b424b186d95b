#include "bench/sim/relay_fleet.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "bench/sim/liar_counter.h"
#include "bench/sim/network_path.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/sim/server_model.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

/// Hosts 0 and 1 are in site a, and host 2 in site b.
std::string make_relay_text(std::string_view keys, std::string_view further_server = "") {
  return fmt::format(R"(name = "relays"
duration = "1h"
{}
site = [{{name = "a", hosts = 2}}, {{name = "b", hosts = 1}}]
server = [
  {{name = "s1", site = "a"}},
  {{name = "s2", site = "a", polled_by = "relays"}},
  {{name = "s3", site = "b", polled_by = "relays"}},
  {{name = "rb", site = "b", kind = "relay"}},
  {{name = "ra", site = "a", kind = "relay"}},
  {{name = "nic", site = "a", kind = "phc", max_error = "2us", polled_by = "hosts"}},
  {}
]
link = [
  {{between = ["a", "a"], delay = "20us", min_delay = "5us", relay_min_delay = "15us"}},
  {{between = ["b", "b"], delay = "20us"}},
  {{between = ["a", "b"], delay = "200us", min_delay = "100us"}},
])",
                     keys, further_server);
}

Scenario make_relay_scenario(std::string_view keys) {
  return parse_scenario(make_relay_text(keys), "s.toml").value();
}

TEST(RelayFleetTest, RelaysPollOnlyOriginalSources) {
  const Scenario scenario = make_relay_scenario("dscp = 8\nrelays.hardware_timestamps = true");
  const Scenario fleet = make_relay_fleet(scenario);
  EXPECT_THAT(scenario.get_server_indexes(0), ElementsAre(0, 4, 5));
  EXPECT_THAT(scenario.get_server_indexes(1), ElementsAre(0, 3));
  EXPECT_THAT(fleet.hosted_relay_indexes, ElementsAre(4, 3));
  EXPECT_THAT(fleet.get_server_indexes(0), ElementsAre(0, 1, 2));
  EXPECT_FALSE(fleet.has_relays());
  EXPECT_EQ(fleet.dscp, 8);
  EXPECT_EQ(fleet.poll_interval, 125ms);
  EXPECT_TRUE(fleet.hardware_timestamps);
  EXPECT_FALSE(scenario.hardware_timestamps);
  EXPECT_EQ(scenario.get_declared_delays(0, 0).forward, 5us);
  EXPECT_EQ(scenario.get_declared_delays(0, 5), MinDelays{});
  EXPECT_EQ(fleet.get_declared_delays(0, 0).forward, 15us);
  EXPECT_EQ(fleet.get_declared_delays(0, 2).forward, 100us);
}

TEST(RelayFleetTest, SelectsHostsRelaysOrBoth) {
  const auto list_selected = [](std::string_view selectors) {
    const Scenario scenario = make_relay_scenario(
        fmt::format("event = [{{at = '1m', kind = 'server_outage'{}}}]", selectors));
    std::string selected;
    for (const Scenario& tier : {scenario, make_relay_fleet(scenario)}) {
      for (std::size_t index = 0; index < tier.get_host_count(); ++index) {
        selected += tier.is_host_selected(tier.events[0], index) ? '1' : '0';
      }
      selected += ' ';
    }
    return selected;
  };
  EXPECT_EQ(list_selected(""), "111 11 ");
  EXPECT_EQ(list_selected(", sites = ['b']"), "001 01 ");
  EXPECT_EQ(list_selected(", hosts = [0, 1]"), "110 00 ");
  EXPECT_EQ(list_selected(", relays = ['ra']"), "000 10 ");
}

TEST(RelayFleetTest, SharesServerClocksAndLinkQueuesButNoUplink) {
  const auto measure_difference = [](std::string_view scope) {
    Scenario scenario = make_relay_scenario(fmt::format(
        "condition = [{{kind = 'tcp_flow', scope = '{}', buffer = '1s', period = '9s'}}]", scope));
    scenario.links[0].loss = 0;
    const Scenario fleet = make_relay_fleet(scenario);
    EXPECT_EQ(ServerModel(scenario, 0, 0).draw_response({1min, 1min}).receive_time,
              ServerModel(fleet, 0, 0).draw_response({1min, 1min}).receive_time);
    return std::chrono::abs(
        NetworkPath(scenario, 0, 0).draw_arrival(Direction::kForward, 1min).time -
        NetworkPath(fleet, 0, 0).draw_arrival(Direction::kForward, 1min).time);
  };
  EXPECT_LT(measure_difference("link"), 1ms);
  EXPECT_GT(measure_difference("host"), 1ms);
}

TEST(RelayFleetTest, CountsFaultyRelaysTogetherWithLyingServers) {
  const Scenario scenario = make_relay_scenario(R"(event = [
    {at = '1m', duration = '1m', kind = 'server_error', servers = ['s1', 'ra'], step = '1s'},
    {at = '10m', duration = '1m', kind = 'server_error', servers = ['s2'], step = '1s'},
    {at = '20m', duration = '1m', kind = 'server_error', servers = ['s2', 's3'], step = '1s'},
    {at = '30m', duration = '1m', kind = 'restart', mode = 'reboot', relays = ['ra']},
    {at = '40m', kind = 'counter_jump', step = '1s', relays = ['ra']}])");
  const LiarCounter liars(scenario, 0);
  EXPECT_EQ(liars.count_liars(90s), 2);
  // The relay tolerates one liar, but not two.
  EXPECT_EQ(liars.count_liars(10min), 0);
  EXPECT_EQ(liars.count_liars(20min), 1);
  EXPECT_EQ(liars.count_liars(23min), 1);
  EXPECT_EQ(liars.count_liars(30min), 0);
  EXPECT_EQ(liars.count_liars(50min), 1);
  EXPECT_EQ(LiarCounter(scenario, 2).count_liars(50min), 0);
}

TEST(RelayFleetTest, NamesKeyThatDoesNotFitKindOfSource) {
  const auto get_parse_error = [](std::string_view keys, std::string_view server = "") {
    const Result<Scenario> scenario = parse_scenario(make_relay_text(keys, server), "s.toml");
    return scenario ? "" : scenario.error().message;
  };
  EXPECT_THAT(get_parse_error("", "{name = 'x', site = 'a', kind = 'ptp'}"),
              HasSubstr("server.max_error: required key is missing"));
  EXPECT_THAT(get_parse_error("", "{name = 'x', site = 'a', kind = 'ptp', max_error = '1ns'}"),
              HasSubstr("server.max_error: must be between 1us"));
  EXPECT_THAT(get_parse_error("", "{name = 'x', site = 'a', kind = 'relay', max_error = '9us'}"),
              HasSubstr("server.max_error: unknown key"));
  EXPECT_THAT(get_parse_error("relays.tolerated_liars = 2"),
              HasSubstr("relays.tolerated_liars: must be at most 1 for the 3 votes"));
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"kind = 'server_outage', relays = ['s1']", R"(relays: server "s1" does not have kind)"},
      {"kind = 'server_outage', relays = ['ra'], hosts = [0, 0]", "relays: cannot be combined"},
      {"kind = 'server_outage', relays = ['ra'], sites = ['b']", "none of the event's sites"},
      {"kind = 'pause', duration = '1s', servers = ['ra']", R"(use relays = ["ra"])"},
      {"kind = 'source_unlock', servers = ['s1']", "servers: source_unlock has no effect"},
      {"kind = 'loss', probability = 1, servers = ['nic']", "servers: loss has no effect"},
      {"kind = 'route_change', relays = ['ra'], forward = '-1ms'", R"(for relay "ra")"}};
  for (const auto& [keys, expected] : cases) {
    EXPECT_THAT(get_parse_error("event = [{at = '1m', " + keys + "}]"), HasSubstr(expected));
  }
}

TEST(TwelveSitesTest, StaysInsideFaultModelWhenScaled) {
  const Scenario full =
      load_scenario(CURLEW_SOURCE_DIRECTORY "/scenarios/twelve-sites.toml").value();
  EXPECT_EQ(full.get_host_count(), 40'000);
  for (std::size_t site_index = 0; site_index < full.sites.size(); ++site_index) {
    EXPECT_THAT(full.get_voter_indexes(site_index),
                testing::SizeIs(testing::AllOf(testing::Ge(6), testing::Le(9))));
  }
  for (const Duration duration : {Duration{6h}, Duration{5min}}) {
    const Scenario scaled = scale_duration(scale_scenario(full, 134), duration);
    for (std::size_t host_index = 0; host_index < scaled.get_host_count(); ++host_index) {
      const LiarCounter liars(scaled, host_index);
      for (const Event& event : scaled.events) {
        ASSERT_LE(liars.count_liars(event.at, 3min), 2) << "host " << host_index;
      }
    }
  }
}

TEST(ScaleDurationTest, ScalesOnlyTimeAfterWarmup) {
  const Scenario scaled = scale_duration(make_relay_scenario(R"(warmup = '20m'
    event = [
      {at = '10m', duration = '30m', kind = 'server_outage'},
      {at = '30m', duration = '10s', every = '10m', count = 2, kind = 'pause'}])"),
                                         4min);
  EXPECT_EQ(scaled.duration, 24min);
  EXPECT_EQ(scaled.events[0].at, 10min);
  EXPECT_EQ(scaled.events[0].duration, 12min);
  EXPECT_EQ(scaled.events[1].get_occurrence(1).start, 22min);
  EXPECT_EQ(scaled.events[1].duration, 5s);
}

}  // namespace
}  // namespace curlew::sim
