#include "bench/emulation/counter_table.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

TEST(CounterTableTest, InterpolatesVersion1Fixture) {
  const auto table = open_counter_table(CURLEW_SOURCE_DIRECTORY "/tests/emulation/fixtures");
  ASSERT_TRUE(table);
  EXPECT_EQ(table->boot_id, (BootId{1, 2, 3}));
  EXPECT_EQ(interpolate_counter(table->knots, 0), 3999U);
  EXPECT_EQ(interpolate_counter(table->knots, 1500), 5500U);
  EXPECT_EQ(interpolate_counter(table->knots, 2000), 6001U);
  EXPECT_EQ(interpolate_counter(table->knots, 9000), 6001U);
}

}  // namespace
}  // namespace curlew
