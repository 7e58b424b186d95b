#include <gtest/gtest.h>

#include "bench/score/score_format.h"
#include "bench/sim/scenario_scaling.h"
#include "bench/simulate/simulation.h"
#include "support/open_bug.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

sim::Scenario load_scale_scenario(std::string_view name, std::size_t host_count = 16) {
  const auto path = fmt::format(CURLEW_SOURCE_DIRECTORY "/scenarios/scale/{}.toml", name);
  return sim::declare_min_delays(sim::scale_scenario(sim::load_scenario(path).value(), host_count),
                                 0.94);
}

/// Replaces the background hosts by slower servers, which leaves each server's load as it was.
sim::Scenario remove_background_hosts(sim::Scenario scenario) {
  std::size_t total_count = 0;
  for (sim::Site& site : scenario.sites) {
    total_count += site.host_count + std::exchange(site.background_host_count, 0);
  }
  for (sim::Server& server : scenario.servers) {
    server.service_time = server.service_time * total_count / scenario.get_host_count();
  }
  return scenario;
}

double get_max_wait_ms(const Score& score) {
  return std::ranges::max(score.server_queues, {}, &QueueSummary::max_wait_us).max_wait_us / 1000;
}

double get_answered_share(const Score& score) {
  return static_cast<double>(score.exchange_count) / static_cast<double>(score.request_count);
}

TEST(LoadSheddingTest, CongestedFleetKeepsTheServersQueuesShort) {
  const Score score = score_simulation(load_scale_scenario("congestion-100000-5us"));
  EXPECT_LT(get_max_wait_ms(score), 20);
  EXPECT_EQ(score.fleet.within_target, 1);
  EXPECT_GT(score.requests_per_path_second.value(), 1.1);
}

class OverloadTest : public testing::TestWithParam<std::pair<const char*, double>> {};

TEST_P(OverloadTest, FleetConvergesBelowTheCapacity) {
  const auto [name, capacity] = GetParam();
  const Score score = score_simulation(load_scale_scenario(name));
  EXPECT_GE(score.fleet.within_target.value(), 0.999);
  EXPECT_EQ(score.fleet.coverage, 1);
  const double scored_path_s = 16 * to_seconds(score.run.duration - score.run.warmup);
  for (const QueueSummary& queue : score.server_queues) {
    const double load = static_cast<double>(queue.request_count) / scored_path_s / capacity;
    EXPECT_GT(load, 0.3);
    EXPECT_LT(load, 1.1);  // The mean of 16 hosts differs from the fleet's.
  }
  // This includes the first seconds, in which a full buffer drops four requests in five.
  EXPECT_GT(get_answered_share(score), 0.75);
  EXPECT_LT(get_max_wait_ms(score), 500);
}

INSTANTIATE_TEST_SUITE_P(Scenarios, OverloadTest,
                         testing::Values(std::pair{"overload-40000-50us", 0.5},
                                         std::pair{"overload-400000-5us", 0.5},
                                         std::pair{"overload-1000000-arrival", 0.2}));

TEST(LoadSheddingTest, ServerThatStampsOnArrivalKeepsItsQueueOutOfTheBound) {
  sim::Scenario scenario =
      sim::declare_min_delays(make_test_scenario("", "duration = '2m'\nwarmup = '1m'"), 0.94);
  scenario.min_poll_interval = scenario.poll_interval;
  scenario.sites[0].background_host_count = 4000;
  const auto measure_bound_us = [&](sim::ReceiveTimestamp timestamp) {
    for (sim::Server& server : scenario.servers) {
      server.service_time = 200us;
      server.receive_timestamp = timestamp;
    }
    const Score score = score_simulation(scenario);
    EXPECT_EQ(score.fleet.coverage, 1);
    return score.fleet.bound_us.p50;
  };
  EXPECT_LT(measure_bound_us(sim::ReceiveTimestamp::kArrival),
            0.7 * measure_bound_us(sim::ReceiveTimestamp::kDequeue));
}

TEST(LoadSheddingTest, BackgroundHostsShedAsAWholeFleetDoes) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-40000-50us", 400));
  fleet.duration = 10min;
  fleet.warmup = 2min;
  const Score fleet_score = score_simulation(fleet);
  const Score sample_score = score_simulation(sim::scale_scenario(fleet, 40));
  EXPECT_LT(fleet_score.requests_per_path_second.value(), 0.45);
  EXPECT_NEAR(sample_score.requests_per_path_second.value(),
              fleet_score.requests_per_path_second.value(), 0.08);
}

TEST(LoadSheddingTest, BackgroundHostsInLockstepQueueAsAWholeFleetDoes) {
  sim::Scenario fleet = sim::scale_scenario(
      make_test_scenario("{at = '0s', kind = 'poll_lockstep', window = '202ms'}",
                         "duration = '10m'\nwarmup = '2m'"),
      400);
  fleet.min_poll_interval = fleet.poll_interval;
  fleet.servers[0].service_time = 500us;
  const auto measure_wait_us = [](const sim::Scenario& scenario) {
    return score_simulation(scenario).server_queues[0].quiet_mean_wait_us;
  };
  EXPECT_OPEN_BUG(measure_wait_us(sim::scale_scenario(fleet, 8)) / measure_wait_us(fleet),
                  testing::DoubleNear(1, 0.1), testing::AllOf(testing::Gt(1), testing::Lt(5)),
                  "journal/bug-sample-overstates-lockstep-waits.md");
}

/// Returns the share of narrow bounds in the third hour. A few hosts poll idle servers behind
/// forward jitter, and the network queues packets for seconds from `queue_start` on.
double score_bounds_after_network_queue(std::string_view queue_start) {
  sim::Scenario scenario = make_test_scenario(
      fmt::format("{{at = '0s', kind = 'congestion', direction = 'forward', utilization = 0.7, "
                  "queue_mean = '300us'}},"
                  "{{at = '{}', duration = '3m', kind = 'congestion', utilization = 1, "
                  "queue_mean = '300ms'}}",
                  queue_start),
      "duration = '3h'\nwarmup = '2h'");
  for (sim::Server& server : scenario.servers) {
    server.service_time = 100us;
  }
  return score_simulation(sim::declare_min_delays(scenario, 0.94))
      .fleet.bound_within_target.value();
}

TEST(LoadSheddingTest, HostsBehindForwardJitterRecoverFromAQueueInTheNetwork) {
  EXPECT_GT(score_bounds_after_network_queue("10m"), 0.95);
}

TEST(LoadSheddingTest, HostsBehindForwardJitterRecoverFromAQueueJustAfterTheirStart) {
  EXPECT_OPEN_BUG(score_bounds_after_network_queue("1m"), testing::Gt(0.95), testing::Lt(0.8),
                  "journal/bug-forward-jitter-keeps-low-rate.md");
}

TEST(LoadSheddingTest, WholeOverloadedFleetKeepsNarrowBoundsAsItsSampleDoes) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-40000-50us", 800));
  fleet.duration = 12min;
  fleet.warmup = 8min;
  const Score fleet_score = score_simulation(fleet);
  EXPECT_GE(fleet_score.worst_host_within_target.value(), 0.999);
  EXPECT_GT(fleet_score.fleet.bound_within_target.value(), 0.85);
  EXPECT_NEAR(score_simulation(sim::scale_scenario(fleet, 40)).fleet.bound_within_target.value(),
              fleet_score.fleet.bound_within_target.value(), 0.05);
}

TEST(LoadSheddingTest, FleetThatGrowsIntoAnOverloadKeepsNarrowBounds) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-2000-1ms", 800));
  fleet.duration = 14min;
  fleet.warmup = 12min;
  fleet.events =
      make_test_scenario("{at = '0s', duration = '6m', kind = 'restart', mode = 'reboot'}").events;
  fleet.events[0].hosts = sim::HostRange{160, 799};
  EXPECT_GT(score_simulation(fleet).fleet.bound_within_target.value(), 0.85);
}

TEST(LoadSheddingTest, FleetThatGrowsToFiveTimesTheCapacityKeepsNarrowBounds) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-2000-1ms", 400));
  for (sim::Server& server : fleet.servers) {
    server.service_time = server.service_time * 5 / 2;
  }
  fleet.duration = 14min;
  fleet.warmup = 12min;
  fleet.events =
      make_test_scenario("{at = '0s', duration = '6m', kind = 'restart', mode = 'reboot'}").events;
  fleet.events[0].hosts = sim::HostRange{48, 399};
  EXPECT_OPEN_BUG(score_simulation(fleet).fleet.bound_within_target.value(), testing::Gt(0.85),
                  testing::AllOf(testing::Gt(0.1), testing::Lt(0.6)),
                  "journal/bug-late-overload-starves-new-hosts.md");
}

TEST(LoadSheddingTest, FleetThatStartsBehindFullBuffersWithDequeueTimestampsAnswers) {
  sim::Scenario scenario = load_scale_scenario("overload-40000-50us", 8);
  for (sim::Server& server : scenario.servers) {
    server.buffer_size = 64;
  }
  scenario.duration = 3min;
  scenario.warmup = 2min;
  EXPECT_OPEN_BUG(score_simulation(scenario).fleet.availability.value(), testing::Gt(0.95),
                  testing::Lt(0.05), "journal/utilization-control.md");
}

TEST(LoadSheddingTest, EveryHostBehindShortBuffersWithDequeueTimestampsAnswers) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-2000-1ms", 200));
  for (sim::Server& server : fleet.servers) {
    server.buffer_size = 16;
  }
  fleet.duration = 8min;
  fleet.warmup = 6min;
  EXPECT_OPEN_BUG(score_simulation(fleet).fleet.availability.value(), testing::Gt(0.95),
                  testing::Gt(0.6), "journal/utilization-control.md");
}

TEST(LoadSheddingTest, HostsThatRestartOneByOneReturnToTheirShare) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-40000-50us", 400));
  fleet.duration = 20min;
  fleet.warmup = 16min;
  for (std::size_t index = 0; index < 20; ++index) {
    fleet.events.push_back(
        make_test_scenario("{at = '1s', duration = '2s', kind = 'restart', mode = 'crash'}")
            .events[0]);
    fleet.events.back().at = 2min + 20s * index;
    fleet.events.back().hosts = sim::HostRange{20 * index, 20 * index + 19};
  }
  const Score score = score_simulation(fleet);
  EXPECT_GE(score.fleet.within_target.value(), 0.999);
  EXPECT_GT(score.fleet.bound_within_target.value(), 0.75);
}

TEST(LoadSheddingTest, SlowServersStayBelowSaturationForAnHour) {
  sim::Scenario scenario = load_scale_scenario("overload-40000-50us");
  scenario.duration = 1h;
  const Score score = score_simulation(scenario);
  EXPECT_GT(score.fleet.bound_within_target.value(), 0.95);
  EXPECT_LT(get_max_wait_ms(score), 5);
}

TEST(LoadSheddingTest, FleetThatStartsAtSixteenTimesTheCapacityRecovers) {
  sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-40000-50us", 2000));
  for (sim::Server& server : fleet.servers) {
    server.service_time *= 8;
  }
  fleet.warmup = 12min;
  fleet.duration = 13min;
  const Score score = score_simulation(fleet);
  // A request that waits for one of these 8 ms servers is useless, and one in 80 s does not wait.
  EXPECT_GT(score.fleet.availability, 0.8);
  EXPECT_EQ(score.fleet.coverage, 1);
  EXPECT_LT(get_max_wait_ms(score), 500);

  sim::Scenario sample = load_scale_scenario("overload-40000-50us");
  for (sim::Site& site : sample.sites) {
    site.background_host_count *= 8;
  }
  EXPECT_GT(score_simulation(sample).fleet.availability, 0.99);
}

TEST(LoadSheddingTest, FullBuffersDrainAndLeaveEachHostItsShare) {
  const Score score = score_simulation(load_scale_scenario("overload-1000000-arrival"));
  EXPECT_GT(score.fleet.bound_within_target.value(), 0.93);
  EXPECT_LT(get_max_wait_ms(score), 5);
}

TEST(LoadSheddingTest, ScoreIsTheSameAtAnyThreadCount) {
  sim::Scenario scenario = load_scale_scenario("overload-1000000-arrival", 40);
  scenario.duration = 40s;
  scenario.warmup = 0s;
  const auto format_score = [&](std::size_t thread_count) {
    return format_score_json(score_simulation(scenario, {.thread_count = thread_count}));
  };
  EXPECT_EQ(format_score(1), format_score(5));
}

TEST(LoadSheddingTest, FleetThatBootsAtOnceAnswersWithinASecond) {
  const Score score =
      score_simulation(remove_background_hosts(load_scale_scenario("reboot-100000-5us", 2000)));
  EXPECT_LT(score.resync_s.p50, 1.1);
  EXPECT_LT(get_max_wait_ms(score), 700);
}

TEST(LoadSheddingTest, FleetThatStartsInOverloadAnswersAndDrainsTheQueues) {
  for (const auto& [load, warmup] : {std::pair{2, 60s}, {5, 300s}, {8, 480s}}) {
    sim::Scenario fleet = remove_background_hosts(load_scale_scenario("overload-40000-50us", 400));
    for (sim::Server& server : fleet.servers) {
      server.service_time = server.service_time * load / 2;
    }
    fleet.warmup = warmup;
    fleet.duration = warmup + 1min;
    const Score score = score_simulation(fleet);
    EXPECT_GT(score.fleet.availability, 0.95) << load;
    EXPECT_EQ(score.fleet.coverage, 1) << load;
    EXPECT_GT(get_answered_share(score), 0.95) << load;
  }
}

TEST(LoadSheddingTest, RegularPollsResumeSoonAfterALongQueueInTheNetwork) {
  const Score score = score_simulation(
      make_test_scenario("{at = '10m', duration = '3m', kind = 'congestion', utilization = 0.7, "
                         "queue_mean = '300ms'}",
                         "duration = '18m'\nwarmup = '15m'"));
  for (const QueueSummary& queue : score.server_queues) {
    EXPECT_GT(static_cast<double>(queue.request_count) / 8 / 180, 0.95);
  }
}

TEST(LoadSheddingTest, NetworkFaultsAndLiarsDoNotStarveAHost) {
  for (const auto& [events, min_rate] : std::vector<std::pair<std::string_view, double>>{
           {"{at = '1m', kind = 'route_change', forward = '200ms'}", 0.95},
           {"{at = '1m', kind = 'loss', probability = 0.3}", 0.65},
           {"{at = '1m', kind = 'congestion', standing = '50ms', utilization = 0.9, queue_mean = "
            "'2ms'}",
            0.9},
           {"{at = '1m', kind = 'congestion', utilization = 0.98, queue_mean = '20ms'}", 0.4},
           {"{at = '1m', kind = 'fake_delay', servers = ['a1', 'a2'], forward = '-1s'},"
            "{at = '1m', kind = 'loss', servers = ['a1', 'a2'], probability = 0.3}",
            0.95}}) {
    const Score score =
        score_simulation(make_test_scenario(events, "duration = '10m'\nwarmup = '1m'"));
    for (std::size_t index = 2; index < 6; ++index) {
      EXPECT_GT(static_cast<double>(score.server_queues[index].request_count) / 8 / 540, min_rate)
          << events;
    }
  }
}

}  // namespace
}  // namespace curlew
