#include <gtest/gtest.h>

#include <chrono>
#include <string>

#include "bench/score/score_format.h"
#include "bench/simulate/simulation.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Runs `scenario` in epochs of 20 ms, in most of which a host has no event.
void expect_same_score_with_idle_hosts(const sim::Scenario& scenario) {
  const auto format_score = [&](bool runs_idle_hosts) {
    return format_score_json(
        score_simulation(scenario, {.max_epoch_length = 20ms, .runs_idle_hosts = runs_idle_hosts}));
  };
  EXPECT_EQ(format_score(false), format_score(true));
}

sim::Scenario make_idle_host_scenario(const std::string& events) {
  return make_test_scenario(events, "duration = '2m'\nwarmup = '30s'");
}

TEST(IdleHostTest, SkippingChangesNoScoreUnderFaults) {
  for (const std::string event : {
           "duration = '7s', kind = 'pause'",
           "duration = '7s', kind = 'freeze'",
           "duration = '7s', kind = 'suspend'",
           "kind = 'counter_jump', step = '20s'",
           "kind = 'counter_jump', step = '-1h'",
           "duration = '7s', kind = 'restart', mode = 'crash'",
           "duration = '7s', kind = 'restart', mode = 'reboot'",
           "duration = '30s', kind = 'disk_fault', mode = 'stall'",
           "duration = '30s', kind = 'poll_lockstep', window = '1ms'",
           "duration = '30s', kind = 'congestion', utilization = 0.9, queue_mean = '30ms'",
           "duration = '30s', kind = 'loss', probability = 0.5",
       }) {
    SCOPED_TRACE(event);
    expect_same_score_with_idle_hosts(make_idle_host_scenario("{at = '61003ms', " + event + "}"));
  }
}

TEST(IdleHostTest, SkippingChangesNoScoreInOverloadWithFiniteBuffers) {
  sim::Scenario scenario = make_idle_host_scenario("");
  for (sim::Server& server : scenario.servers) {
    server.service_time = 200ms;
    server.buffer_size = 2;
  }
  expect_same_score_with_idle_hosts(scenario);
}

}  // namespace
}  // namespace curlew
