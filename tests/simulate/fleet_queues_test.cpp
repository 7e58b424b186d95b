#include "bench/simulate/fleet_queues.h"

#include <gtest/gtest.h>

#include <map>

#include "bench/sim/scenario_scaling.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

TEST(FleetQueuesTest, MatchesSequentialQueueAcrossSlicesAndEpochs) {
  constexpr std::size_t kWorkerCount = 3;
  constexpr std::size_t kRequestCount = 40'000;
  const sim::Scenario scenario = sim::scale_scenario(make_test_scenario(), 40);
  WorkerPool pool(kWorkerCount);
  FleetQueues queues(scenario, sim::HostRange{0, 39}, kWorkerCount);
  sim::Random random(1, sim::RandomStream::kSwarm, 0);
  sim::ScenarioTime idle_time{};
  for (const sim::TimeSpan epoch : {sim::TimeSpan{0s, 2ms}, {2ms, 3s}, {3s, 70s}}) {
    queues.begin_epoch(epoch);
    std::multimap<sim::ScenarioTime, std::size_t> arrivals;
    for (std::size_t index = 0; index < kRequestCount; ++index) {
      const sim::ScenarioTime time = epoch.start + random.draw_duration(epoch.end - epoch.start);
      arrivals.emplace(time, index);
      queues.add_request(random.draw_index(kWorkerCount), 4, time, index / 1000, index % 1000);
    }
    std::vector<Duration> waits(kRequestCount);
    queues.resolve_epoch(pool,
                         [&](std::size_t host_index, std::size_t request_index, Duration wait) {
                           waits[host_index * 1000 + request_index] = wait;
                         });
    for (const auto& [time, index] : arrivals) {
      ASSERT_EQ(time + waits[index], std::max(time, idle_time));
      if (arrivals.count(time) + arrivals.count(time + 1ns) == 1) {
        ASSERT_EQ(queues.estimate_wait(4, time + 1ns), waits[index]);
      }
      idle_time = time + waits[index] + 5us;
    }
  }
}

}  // namespace
}  // namespace curlew
