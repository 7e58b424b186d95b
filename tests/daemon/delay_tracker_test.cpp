#include "daemon/delay_tracker.h"

#include <gmock/gmock.h>

#include <random>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

/// A path with jitter, polled once a second by a host whose rate is 2 ppm wrong.
struct TrackedPath {
  std::vector<PathFault> run_polls(Duration duration) {
    std::exponential_distribution<double> draw_wait;
    for (const CounterTime end = now + duration; now < end; now += 1s) {
      const double forward = 180 + forward_us + (30 + forward_queue_us) * draw_wait(random);
      const double reverse = 180 + reverse_us + 30 * draw_wait(random);
      offset_us += 2;
      tracker.add_sample({now, forward + reverse, forward + offset_us}, 500us, source);
    }
    return tracker.list_faults(now);
  }

  std::mt19937 random;
  double forward_us = 0;
  double reverse_us = 0;
  double forward_queue_us = 0;
  double offset_us = 0;
  SourceDiagnostics source;
  CounterTime now;
  DelayTracker tracker;
};

auto is_detour(PathDirection direction, Duration size) {
  return FieldsAre(PathFaultKind::kDetour, direction,
                   testing::AllOf(testing::Gt(size - 200us), testing::Lt(size + 200us)),
                   testing::_);
}

TEST(DelayTrackerTest, NamesTheDirectionOfADetourForHoursAndItsEnd) {
  for (unsigned seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    TrackedPath path{std::mt19937(seed)};
    ASSERT_THAT(path.run_polls(1s * (20 + seed)), IsEmpty());
    const Duration size = 1ms + 100us * seed;
    const auto direction = seed % 2 == 0 ? PathDirection::kForward : PathDirection::kReverse;
    (seed % 2 == 0 ? path.forward_us : path.reverse_us) = to_microseconds(size);
    ASSERT_THAT(path.run_polls(20s), ElementsAre(is_detour(direction, size)));
    const std::vector<PathFault> faults = path.run_polls(3h);
    ASSERT_THAT(faults, ElementsAre(is_detour(direction, size)));
    ASSERT_LE(abs(faults[0].age - 3h - 20s), 9s);
    path.forward_us = path.reverse_us = 0;
    ASSERT_THAT(path.run_polls(28s), IsEmpty());
  }
}

TEST(DelayTrackerTest, NoStepOfAClockBeginsAFaultOrGivesAWrongDirection) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    TrackedPath path{std::mt19937(seed)};
    const auto step_clock = [&path] {
      path.offset_us +=
          (path.random() % 2 == 0 ? 1 : -1) * 1e4 * static_cast<double>(1 + path.random() % 100);
    };
    for (int index = 0; index < 20; ++index) {
      step_clock();
      ASSERT_THAT(path.run_polls(1s * (1 + path.random() % 30)), IsEmpty());
    }
    path.forward_us = 3000;
    path.run_polls(20s);
    for (int index = 0; index < 20; ++index) {
      step_clock();
      ASSERT_THAT(path.run_polls(1s * (1 + path.random() % 30)),
                  ElementsAre(testing::AnyOf(is_detour(PathDirection::kForward, 3ms),
                                             is_detour(PathDirection::kUnknown, 3ms))));
    }
  }
}

TEST(DelayTrackerTest, KeepsTheDirectionUnlessTheServerStepsAtTheSameInstant) {
  for (int second = 0; second < 30; ++second) {
    SCOPED_TRACE(second);
    TrackedPath path{std::mt19937(second)};
    path.run_polls(1min);
    path.reverse_us = 3000;
    path.run_polls(1s * second);
    path.offset_us += 200'000;
    const auto direction = second == 0 ? PathDirection::kUnknown : PathDirection::kReverse;
    EXPECT_THAT(path.run_polls(30s), ElementsAre(is_detour(direction, 3ms)));
  }
}

TEST(DelayTrackerTest, ChangeOfDirectionLooksLikeAStepOfTheServer) {
  TrackedPath path;
  path.run_polls(1min);
  path.forward_us = 3000;
  path.run_polls(1min);
  std::swap(path.forward_us, path.reverse_us);
  EXPECT_THAT(path.run_polls(30s), ElementsAre(is_detour(PathDirection::kUnknown, 3ms)));
}

TEST(DelayTrackerTest, DetourBeforeTheStartHasNoDirection) {
  TrackedPath path{.forward_us = 3000, .source = {.min_round_trip = 3360us, .route_increase = 3ms}};
  EXPECT_THAT(path.run_polls(30s), ElementsAre(is_detour(PathDirection::kUnknown, 3ms)));
  path.forward_us = 0;
  EXPECT_THAT(path.run_polls(30s), IsEmpty());
}

TEST(DelayTrackerTest, BusyPathAboveTheShortestRoundTripOfTheDayHasNoDetour) {
  TrackedPath path{.forward_us = 600, .source = {.min_round_trip = 960us, .route_increase = 600us}};
  EXPECT_THAT(path.run_polls(30s), IsEmpty());
  path = {.forward_us = 3600, .source = {.min_round_trip = 3960us, .route_increase = 3600us}};
  EXPECT_THAT(path.run_polls(30s), testing::SizeIs(1));
  path.forward_us = 600;
  EXPECT_THAT(path.run_polls(30s), IsEmpty());
}

TEST(DelayTrackerTest, FindsADetourThatBeginsAtAnyTimeAfterTheStart) {
  for (int second = 1; second < 40; ++second) {
    SCOPED_TRACE(second);
    TrackedPath path{std::mt19937(second)};
    path.run_polls(1s * second);
    path.forward_us = 3000;
    path.source = {.min_round_trip = 3360us, .route_increase = 3ms};
    EXPECT_THAT(path.run_polls(30s), ElementsAre(is_detour(PathDirection::kForward, 3ms)));
  }
}

TEST(DelayTrackerTest, SeparatesAQueueFromTheOppositeDetour) {
  TrackedPath path;
  path.run_polls(1min);
  path.reverse_us = 3000;
  path.forward_queue_us = 1500;
  EXPECT_THAT(path.run_polls(1min),
              ElementsAre(FieldsAre(PathFaultKind::kCongestion, PathDirection::kForward,
                                    testing::Gt(500us), testing::_),
                          is_detour(PathDirection::kReverse, 3ms)));
}

TEST(DelayTrackerTest, BriefSpikeIsNoFaultAndADayOldDetourIsTheNewRoute) {
  TrackedPath path;
  path.run_polls(1min);
  path.forward_us = 3000;
  path.run_polls(2s);
  path.forward_us = 0;
  for (int second = 0; second < 60; ++second) {
    ASSERT_THAT(path.run_polls(1s), IsEmpty());
  }
  path.forward_us = 3000;
  EXPECT_THAT(path.run_polls(23h), testing::SizeIs(1));
  EXPECT_THAT(path.run_polls(2h), IsEmpty());
}

}  // namespace
}  // namespace curlew
