#include "bench/emulation/counter_table.h"

#include <gtest/gtest.h>

#include "client/counter_source.h"
#include "support/temporary_directory.h"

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

TEST(CounterTableTest, InterpolatesPiecesWhoseProductExceeds64Bits) {
  constexpr std::int64_t kHourNs = 3'600'000'000'000;
  const std::array<CounterKnot, 2> knots{{{0, 0}, {kHourNs, kHourNs + 3'600}}};
  // The products are on both sides of 2^63.
  EXPECT_EQ(interpolate_counter(knots, 2'562'047), 2'562'047U);
  EXPECT_EQ(interpolate_counter(knots, 2'562'048), 2'562'048U);
  EXPECT_EQ(interpolate_counter(knots, kHourNs / 2), kHourNs / 2 + 1'800);
}

TEST(CounterTableTest, CounterFollowsEveryPiece) {
  const TemporaryDirectory directory;
  const std::int64_t start_ns = read_posix_clock_ns(CLOCK_MONOTONIC_RAW);
  std::vector<CounterKnot> knots{{start_ns, 0}};
  while (knots.size() < 1000) {
    knots.push_back({knots.back().raw_ns + 100'000, knots.back().counter + knots.size() * 100'000});
  }
  ASSERT_FALSE(write_counter_table(directory.get_path(), {}, knots));
  enable_table_counter();
  const CounterSource counter =
      CounterSource::open_counter(CounterKind::kExternal, directory.get_path()).value();
  std::int64_t raw_ns = 0;
  do {
    raw_ns = read_posix_clock_ns(CLOCK_MONOTONIC_RAW);
    const std::uint64_t ticks = counter.read_ticks();
    ASSERT_GE(ticks, interpolate_counter(knots, raw_ns));
    ASSERT_LE(ticks, interpolate_counter(knots, read_posix_clock_ns(CLOCK_MONOTONIC_RAW)));
  } while (raw_ns < knots.back().raw_ns);
}

}  // namespace
}  // namespace curlew
