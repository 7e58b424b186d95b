#include "bench/advise/deployment.h"

#include <gtest/gtest.h>

#include "bench/advise/advisor.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_file.h"
#include "bench/sim/scenario_scaling.h"

namespace curlew::advise {
namespace {

using namespace std::chrono_literals;

Deployment make_deployment(const std::string& extra_keys = "") {
  return {sim::parse_scenario(extra_keys + R"(
    name = "two-sites"
    duration = "10m"
    site = [{name = "a", hosts = 990}, {name = "b", hosts = 10}]
    server = [{name = "a1", site = "a"}, {name = "A-Near1", site = "a"}, {name = "b1", site = "b"},
              {name = "b2", site = "b"}, {name = "b3", site = "b"}]
    link = [{between = ["a", "a"], delay = "20us"}, {between = ["b", "b"], delay = "20us"},
            {between = ["a", "b"], delay = "200us"}]
    condition = [{kind = "correlated_queue", scale = "30us"}, {kind = "latency", delay = "15us"},
                 {kind = "server_holdover", dispersion_rate_ppm = 1, update_interval = "32s"}])",
                              "test")
              .value()};
}

sim::Scenario apply_one_change(const Deployment& deployment, Change change) {
  return apply_changes(deployment, ChangeSet{}.add_change(change)).value().scenario;
}

TEST(DeploymentTest, EverySetKeepsTheToleratedLiarsAndCannotBeAppliedTwice) {
  for (unsigned bits = 0; bits <= ChangeSet::make_full_set().bits; ++bits) {
    const Deployment changed{apply_changes(make_deployment(), {bits}).value().scenario};
    for (const std::size_t site_index : {0, 1}) {
      EXPECT_EQ(changed.scenario.get_liar_limit(site_index), 2U) << bits;
      if (changed.scenario.has_relays()) {
        EXPECT_EQ(sim::make_relay_fleet(changed.scenario).get_liar_limit(site_index), 2U) << bits;
      }
    }
    for (const Change change : ChangeSet{bits}.list_changes()) {
      EXPECT_FALSE(apply_changes(changed, ChangeSet{}.add_change(change))) << bits;
    }
  }
}

TEST(DeploymentTest, DeclarationHoldsOnTheShortestRoute) {
  const sim::Scenario scenario = apply_one_change(
      make_deployment(
          R"(event = [{kind = "route_change", at = "5m", links = "remote", reverse = "-90us"}])"),
      Change::kDeclarations);
  EXPECT_EQ(scenario.links[0].min_delay, 17us);
  EXPECT_EQ(scenario.links[2].min_delay, 94us);
}

TEST(DeploymentTest, NearSourceSharesNetworkFaultsButNoLie) {
  const sim::Scenario scenario = apply_one_change(make_deployment(R"(event = [
      {kind = "route_change", at = "5m", servers = ["a1"], forward = "1ms"},
      {kind = "server_error", at = "5m", servers = ["a1"], step = "1ms"}])"),
                                                  Change::kNearSource);
  ASSERT_EQ(scenario.servers.size(), 6U);
  EXPECT_EQ(scenario.servers[5].name, "a-near2");
  EXPECT_TRUE(scenario.events[3].selects_server(5));
  EXPECT_FALSE(scenario.events[4].selects_server(5));
}

TEST(DeploymentTest, RelaysMeetTheDetourOfTheirHosts) {
  const sim::Scenario fleet = sim::make_relay_fleet(apply_one_change(
      make_deployment(R"(event = [{kind = "route_change", at = "5m", hosts = [0, 99],)"
                      R"( servers = ["b1"], forward = "1ms"}])"),
      Change::kRelays));
  EXPECT_TRUE(fleet.is_path_selected(fleet.events.back(), 0, 2));
  EXPECT_FALSE(fleet.is_path_selected(fleet.events.back(), 6, 2));
}

TEST(DeploymentTest, ScalingKeepsASmallSite) {
  const sim::Scenario scenario = sim::limit_host_count(make_deployment().scenario, 24);
  EXPECT_EQ(scenario.sites[1].host_count, 1U);
  EXPECT_LT(scenario.get_host_count(), 60U);
}

}  // namespace
}  // namespace curlew::advise
