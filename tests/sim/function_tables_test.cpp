#include "bench/sim/function_tables.h"

#include <gtest/gtest.h>

#include "bench/sim/random.h"

namespace curlew::sim {
namespace {

TEST(FunctionTablesTest, StayWithinStatedError) {
  Random random(1, RandomStream::kSwarm, 0);
  for (int index = 0; index < 100'000; ++index) {
    const double value = std::ldexp(random.draw_uniform(), -(index % 50));
    ASSERT_NEAR(approximate_log(value), std::log(value), 2e-6);
    const std::uint64_t phase = random.draw_bits();
    ASSERT_NEAR(approximate_sine(phase), std::sin(std::numbers::pi * std::ldexp(phase, -63)), 8e-5);
  }
}

}  // namespace
}  // namespace curlew::sim
