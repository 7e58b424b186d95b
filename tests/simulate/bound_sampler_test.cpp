#include "bench/simulate/bound_sampler.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

TEST(BoundSamplerTest, SmallFleetSamplesEveryPartOfTheRun) {
  constexpr std::size_t kHostCount = 24;
  const sim::Scenario scenario;
  int last_sample_index = -1;
  for (int probe_index = 0; probe_index < 1000; ++probe_index) {
    for (std::size_t host_index = 0; host_index < kHostCount; ++host_index) {
      if (is_bound_sampled(scenario, host_index,
                           scenario.warmup + probe_index * scenario.probe_interval)) {
        last_sample_index = probe_index;
      }
    }
    // Twice the mean interval between samples.
    ASSERT_LE(probe_index - last_sample_index, 10);
  }
}

}  // namespace
}  // namespace curlew
