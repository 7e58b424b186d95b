#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "client/batch_conversion.h"
#include "client/page_reader.h"
#include "support/test_page.h"

namespace curlew {
namespace {

class FixedPointTest : public testing::Test {
 protected:
  double draw_uniform(double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  }
  /// Returns a number below `limit` whose logarithm is uniform.
  std::int64_t draw_magnitude(double limit) {
    return static_cast<std::int64_t>(std::pow(limit, draw_uniform(0, 1))) - 1;
  }

  Publication draw_publication(std::uint64_t counter, std::int64_t time_ns) {
    const double rate_ppb = draw_uniform(-500'000, 500'000);
    return {.counter = counter,
            .time_ns = time_ns,
            .earliest_ns = time_ns - draw_magnitude(9e5),
            .latest_ns = time_ns + draw_magnitude(9e5),
            .rate_ppb = rate_ppb,
            .min_rate_ppb = rate_ppb - static_cast<double>(draw_magnitude(5e5)),
            .max_rate_ppb = rate_ppb + static_cast<double>(draw_magnitude(5e5)),
            .rate_change_limit_ppb_per_s = static_cast<double>(draw_magnitude(5e5)),
            .fresh_until_counter = counter + draw_magnitude(1e10)};
  }

  std::mt19937_64 random{20270108};
};

/// Solves nominal_ns = (1 + rate) * t + change * t^2 / 2, in 64-bit precision.
long double solve_true_elapsed_ns(long double nominal_ns, double rate_ppb,
                                  double change_ppb_per_s) {
  const long double speed = 1 + rate_ppb * 1e-9L;
  return 2 * nominal_ns /
         (speed + std::sqrt(speed * speed + 2e-18L * change_ppb_per_s * nominal_ns));
}

void expect_tight_outward_rounding(const Publication& input, long double nominal_ns,
                                   const Reading& reading) {
  const double change = input.rate_change_limit_ppb_per_s;
  const long double max_elapsed = solve_true_elapsed_ns(nominal_ns, input.min_rate_ppb, -change);
  const long double time = solve_true_elapsed_ns(nominal_ns, input.rate_ppb, 0);
  const long double latest = input.latest_ns - input.time_ns + max_elapsed;
  const long double earliest = input.earliest_ns - input.time_ns +
                               solve_true_elapsed_ns(nominal_ns, input.max_rate_ppb, change);
  // Integer rounding, slope resolution, higher-order terms, and one curvature for both limits.
  const long double tolerance = 4 + nominal_ns * 1e-12L + 5 * std::sqrt(change) +
                                3e-3 * (input.max_rate_ppb - input.min_rate_ppb);
  if (!reading.has_time()) {
    ASSERT_FALSE(std::max(time - earliest, latest - time) < kMaxBoundNs - 2 * tolerance);
    return;
  }
  ASSERT_LE(std::abs(reading.time_ns - input.time_ns - time), 2 + nominal_ns * 1e-13L);
  ASSERT_LE(reading.earliest_ns - input.time_ns, earliest);
  ASSERT_GE(reading.earliest_ns - input.time_ns, earliest - tolerance);
  ASSERT_GE(reading.latest_ns - input.time_ns, latest);
  ASSERT_LE(reading.latest_ns - input.time_ns, latest + tolerance);
  ASSERT_GE(reading.rate_bound_ppb,
            std::max(input.rate_ppb - input.min_rate_ppb, input.max_rate_ppb - input.rate_ppb) +
                change * max_elapsed * 1e-9L);
}

TEST_F(FixedPointTest, LimitsAreRoundedOutwardAndTight) {
  for (int trial = 0; trial < 200'000; ++trial) {
    const double ns_per_tick = 1e9 / draw_uniform(2e7, 5e9);
    const Publication input = draw_publication(random(), kTestEpochNs);
    const std::uint64_t start = input.counter + draw_magnitude(1e10);
    const std::uint64_t counter = start + draw_magnitude(6e13);
    const Segment segment = build_segment({.counter = start}, input, ns_per_tick);
    ASSERT_NO_FATAL_FAILURE(expect_tight_outward_rounding(
        input, static_cast<long double>(counter - input.counter) * ns_per_tick,
        evaluate_segment(segment, counter)))
        << "trial " << trial;
  }
}

TEST_F(FixedPointTest, WideIntervalIncludesEveryTimeThatTheProofAllows) {
  int interval_count = 0;
  for (int trial = 0; trial < 200'000; ++trial) {
    const double ns_per_tick = 1e9 / draw_uniform(2e7, 5e9);
    const double rate_ppb = draw_uniform(-500'000, 500'000);
    const bool is_carried = trial % 2 == 0;
    const Publication input{
        .counter = random(),
        .time_ns = kTestEpochNs,
        .earliest_ns = kTestEpochNs - draw_magnitude(1e12),
        .latest_ns = kTestEpochNs + draw_magnitude(1e12),
        .rate_ppb = rate_ppb,
        .min_rate_ppb = rate_ppb - static_cast<double>(draw_magnitude(5e5)),
        .max_rate_ppb = rate_ppb + static_cast<double>(draw_magnitude(5e5)),
        .rate_change_limit_ppb_per_s = static_cast<double>(draw_magnitude(5e5)),
        .route_compensated = is_carried,
        .proof_margin_ns = is_carried ? draw_magnitude(1e10) : 0,
        .proof_margin_ppb = is_carried ? static_cast<double>(draw_magnitude(2e6)) : 0};
    const std::uint64_t start = input.counter + draw_magnitude(1e10);
    const std::uint64_t counter = start + draw_magnitude(2e14);
    const RecordedTime time =
        evaluate_wide_time(build_segment({.counter = start}, input, ns_per_tick), counter);
    const long double nominal_ns = static_cast<long double>(counter - input.counter) * ns_per_tick;
    const double change = input.rate_change_limit_ppb_per_s;
    if (!time.has_interval()) {
      ASSERT_TRUE(change * nominal_ns > 3.5e15L || counter - start > kMaxSpanTicks / 100 * 99);
      continue;
    }
    ++interval_count;
    ASSERT_LE(
        std::abs(time.time_ns - kTestEpochNs - solve_true_elapsed_ns(nominal_ns, rate_ppb, 0)),
        2 + nominal_ns * 1e-13L);
    const long double earliest =
        input.earliest_ns - kTestEpochNs - input.proof_margin_ns +
        solve_true_elapsed_ns(nominal_ns, input.max_rate_ppb + input.proof_margin_ppb, change);
    const long double latest =
        input.latest_ns - kTestEpochNs + input.proof_margin_ns +
        solve_true_elapsed_ns(nominal_ns, input.min_rate_ppb - input.proof_margin_ppb, -change);
    ASSERT_LE(time.earliest_ns - kTestEpochNs, earliest) << "trial " << trial;
    ASSERT_GE(time.latest_ns - kTestEpochNs, latest) << "trial " << trial;
    ASSERT_LE(time.latest_ns - time.earliest_ns,
              (is_carried ? 2.6 : 1.03) * (latest - earliest) + 12 + nominal_ns * 1e-12L)
        << "trial " << trial;
  }
  EXPECT_GT(interval_count, 170'000);
}

TEST_F(FixedPointTest, SlewStartsAtTheServedTimeAndNeverStepsBackward) {
  for (int trial = 0; trial < 200'000; ++trial) {
    const std::int64_t served_ns = kTestEpochNs + draw_magnitude(1e10) * (trial % 2 == 0 ? 1 : -1);
    const Segment segment = build_segment({0, served_ns, trial % 3 > 0},
                                          draw_publication(0, kTestEpochNs), draw_uniform(0.2, 50));
    ASSERT_GE(evaluate_time(segment, 0), served_ns) << "trial " << trial;
    if (const std::uint64_t ticks = segment.slew_ticks; ticks > 0) {
      ASSERT_EQ(evaluate_time(segment, 0), served_ns);
      const std::int64_t step_ns =
          evaluate_time(segment, ticks) - evaluate_time(segment, ticks - 1);
      ASSERT_GE(step_ns, 0) << "trial " << trial;
      ASSERT_LE(step_ns, 60) << "trial " << trial;
    }
  }
}

TEST_F(FixedPointTest, EveryBatchKernelEqualsSingleConversion) {
  ClockPage page;
  const std::uint64_t first_counter = -std::uint64_t{200'000'000'000};  // The counter wraps.
  std::uint64_t counter = first_counter;
  PageWriter writer(page, {}, [&] { return counter; });
  std::vector<std::uint64_t> counters;
  for (int index = 0; index < 80; ++index) {
    const auto time_ns = kTestEpochNs + static_cast<std::int64_t>(counter - first_counter);
    const Segment& segment = writer.publish(draw_publication(counter, time_ns));
    for (const std::uint64_t boundary :
         {std::uint64_t{0}, segment.slew_ticks, segment.fresh_ticks, segment.span_ticks}) {
      for (int offset = -20; offset < 20 + index % 8; ++offset) {
        counters.push_back(segment.start_counter + boundary + offset);
      }
    }
    const std::int64_t stride = draw_magnitude(1e9);
    std::generate_n(std::back_inserter(counters), 500, [&] { return counter += stride; });
  }
  for (const bool is_descending : {false, true}) {
    if (is_descending) {
      std::ranges::reverse(counters);
    }
    for (const ConversionKernel& kernel : get_supported_kernels()) {
      std::vector<Stamp> stamps(counters.size(), Stamp{1, 1, 1});
      std::vector<ClockStatus> statuses(counters.size());
      const std::size_t unanswered_count =
          convert_past_counters(page, counters, stamps.data(), statuses.data(), kernel);
      std::array<std::size_t, 4> status_counts{};
      for (std::size_t index = 0; index < counters.size(); ++index) {
        const Reading expected = convert_past_counter(page, counters[index]);
        ASSERT_EQ(statuses[index], expected.status) << kernel.name << " " << index;
        ASSERT_EQ(stamps[index], expected.get_stamp().value_or(Stamp{})) << kernel.name;
        ++status_counts[static_cast<std::size_t>(expected.status)];
      }
      EXPECT_GT(std::ranges::min(status_counts), 1000U);
      EXPECT_EQ(unanswered_count, status_counts[2] + status_counts[3]);
    }
  }
}

TEST_F(FixedPointTest, EveryBatchKernelRoundsLikeSingleConversion) {
  constexpr std::size_t kCounterCount = 1000;
  std::vector<std::uint64_t> counters(kCounterCount);
  std::size_t answered_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    Publication publication = draw_publication(0, kTestEpochNs);
    if (trial % 2 == 0) {  // These segments answer for minutes, which gives the largest products.
      publication.min_rate_ppb = publication.max_rate_ppb = publication.rate_ppb;
      publication.rate_change_limit_ppb_per_s = static_cast<double>(draw_magnitude(100));
    }
    const SegmentPiece piece{build_segment({}, publication, 1e9 / draw_uniform(2e7, 5e9))};
    const std::uint64_t first_counter =
        random() % (1 + (piece.line.span_ticks >> draw_magnitude(20)));
    std::ranges::generate(counters, [&] { return first_counter + random() % 10'000'000; });
    std::vector<Stamp> expected;
    for (Stamp stamp; expected.size() < kCounterCount &&
                      evaluate_stamp(piece.line, counters[expected.size()], stamp);) {
      expected.push_back(stamp);
    }
    answered_count += expected.size();
    for (const ConversionKernel& kernel : get_supported_kernels()) {
      std::vector<Stamp> stamps(kCounterCount);
      stamps.resize(kernel.convert_run(piece, counters, stamps.data()));
      ASSERT_TRUE(stamps == expected) << kernel.name << ", trial " << trial;
    }
  }
  EXPECT_GT(answered_count, 4'000'000U);
}

}  // namespace
}  // namespace curlew
