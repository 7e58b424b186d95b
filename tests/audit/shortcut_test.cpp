// Each shortcut of the audit's inner loops gives the result of the plain computation.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "audit/span_dater.h"
#include "client/sorted_search.h"
#include "history/short_text.h"
#include "history/time_step.h"

namespace curlew {
namespace {

/// Returns a value with a random number of significant bits, up to `max_width`.
std::int64_t draw_magnitude(std::mt19937_64& random, int max_width) {
  return static_cast<std::int64_t>(random() >> (63 - random() % max_width));
}

std::int64_t draw_signed_magnitude(std::mt19937_64& random, int max_width) {
  const std::int64_t magnitude = draw_magnitude(random, max_width);
  return magnitude - draw_magnitude(random, max_width);
}

/// Returns a segment of a 1 GHz counter, whose time may be outside its limits.
Segment draw_segment(std::mt19937_64& random, CounterTicks start_counter) {
  const auto draw_time = [&] {
    return static_cast<std::int64_t>(start_counter) + draw_signed_magnitude(random, 22);
  };
  const auto draw_slope = [&] {
    return (std::uint64_t{1} << kFractionBits) + draw_signed_magnitude(random, 30);
  };
  const std::int64_t middle_ns = draw_time();
  return {.start_counter = start_counter,
          .span_ticks = random() % 8 == 0 ? random() % 1'000 : kMaxSpanTicks,
          .slew_ticks = static_cast<std::uint64_t>(draw_magnitude(random, 34)),
          .start_time_ns = draw_time(),
          .slew_slope = draw_slope(),
          .target_time_ns = middle_ns,
          .target_slope = draw_slope(),
          .earliest_ns = middle_ns - draw_magnitude(random, 20),
          .earliest_slope = draw_slope(),
          .latest_ns = middle_ns + draw_magnitude(random, 20),
          .latest_slope = draw_slope(),
          .rate_bound_ppb = static_cast<float>(draw_signed_magnitude(random, 24)),
          .rate_bound_ppb_per_tick = 1e-7F};
}

TEST(ShortcutTest, TextComparisonFindsADifferenceAtEveryIndex) {
  for (std::size_t size = 0; size < 50; ++size) {
    const std::string text(size, 'a');
    EXPECT_TRUE(is_same_text(text, std::string(size, 'a')));
    EXPECT_FALSE(is_same_text(text, text + 'a'));
    for (std::size_t index = 0; index < size; ++index) {
      std::string changed_text = text;
      changed_text[index] = 'b';
      EXPECT_FALSE(is_same_text(text, changed_text)) << size << " " << index;
    }
  }
}

TEST(ShortcutTest, SearchResultIsIndependentOfTheHint) {
  std::mt19937_64 random(1);
  for (std::deque<std::uint64_t> values; values.size() < 30;
       values.push_back((values.empty() ? 1 : values.back()) + random() % 3)) {
    for (std::uint64_t value = 0; value < 64; ++value) {
      for (std::size_t hint = 0; hint < values.size() + 3; ++hint) {
        ASSERT_EQ(find_upper_bound_index(values, value, std::identity(), hint),
                  std::ranges::upper_bound(values, value) - values.begin());
      }
    }
  }
}

TEST(ShortcutTest, TimeSumSaturatesAsTheClampedOne) {
  std::mt19937_64 random(2);
  for (int index = 0; index < 200'000; ++index) {
    const std::int64_t time_ns = (index % 2) * kMaxTimeNs + draw_signed_magnitude(random, 62);
    const auto offset_ns = static_cast<double>(draw_signed_magnitude(random, 63));
    ASSERT_EQ(add_to_time(time_ns, offset_ns), add_to_extreme_time(time_ns, offset_ns));
  }
}

TEST(ShortcutTest, NoStepAndNoDisjointAnswersAreMissed) {
  std::mt19937_64 random(3);
  int step_count = 0;
  int disjoint_count = 0;
  for (int index = 0; index < 200'000; ++index) {
    const Segment previous = draw_segment(random, CounterTicks{1} << 40);
    const Segment segment =
        draw_segment(random, previous.start_counter + draw_magnitude(random, 34));
    const double elapsed_ns = get_elapsed_ns(previous, segment);
    if (measure_time_change(previous, segment, elapsed_ns, index % 3 == 0).is_step()) {
      ++step_count;
      ASSERT_FALSE(is_change_within_bounds(previous, segment, elapsed_ns));
    }
    const CounterTicks counter = segment.start_counter + (index % 2) * draw_magnitude(random, 30);
    const Reading left = evaluate_segment(previous, counter);
    const Reading right = evaluate_segment(segment, counter);
    const bool are_disjoint =
        left.has_time() && right.has_time() &&
        (left.latest_ns < right.earliest_ns || right.latest_ns < left.earliest_ns);
    disjoint_count += are_disjoint ? 1 : 0;
    ASSERT_EQ(are_answers_disjoint(previous, segment, counter), are_disjoint);
  }
  EXPECT_GT(std::min(step_count, disjoint_count), 10'000);
}

}  // namespace
}  // namespace curlew
