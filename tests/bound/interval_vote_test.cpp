#include "estimator/bound/interval_vote.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cstdlib>
#include <vector>

namespace curlew {
namespace {

using Range = Interval<int>;

/// Small, so that ends often coincide. The true value is zero.
constexpr int kMaxMagnitude = 12;

struct Election {
  std::size_t server_count = 0;
  Range prior;
  std::vector<Range> honest;
  /// The honest intervals, followed by those of the liars.
  std::vector<Range> all;
};

int draw_integer(int low, int high) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(low, high + 1));
}

Range draw_honest_interval() {
  return {draw_integer(-kMaxMagnitude, 0), draw_integer(0, kMaxMagnitude)};
}

Election draw_election(bool is_inside_fault_model) {
  const int server_count = draw_integer(1, kMaxServerCount);
  const auto tolerated_count = static_cast<int>(get_tolerated_liar_count(server_count));
  const int liar_count = draw_integer(0, is_inside_fault_model ? tolerated_count : server_count);
  Election election{.server_count = static_cast<std::size_t>(server_count),
                    .prior = draw_honest_interval()};
  election.honest.resize(draw_integer(0, server_count - liar_count));
  std::ranges::generate(election.honest, draw_honest_interval);
  election.all = election.honest;
  for (int index = 0; index < liar_count; ++index) {
    const int low = draw_integer(-kMaxMagnitude, kMaxMagnitude);
    election.all.push_back({low, draw_integer(low - 1, kMaxMagnitude)});
  }
  return election;
}

std::optional<Range> find_hull(std::size_t server_count, const std::vector<Range>& intervals,
                               Range prior) {
  IntervalVote<int> vote(get_tolerated_liar_count(server_count));
  for (const Range& interval : intervals) {
    vote.add_interval(interval);
  }
  return vote.find_hull(prior);
}

void check_property(void (*property)()) {
  // RapidCheck takes a seed only from the environment.
  ASSERT_EQ(setenv("RC_PARAMS", "seed=1 max_success=5000", 1), 0);
  EXPECT_TRUE(rc::check(property));
}

TEST(IntervalVoteTest, EqualsPointByPointDefinition) {
  check_property([] {
    const Election election = draw_election(false);
    std::optional<Range> expected;
    bool has_survivor = false;
    for (int point = -kMaxMagnitude; point <= kMaxMagnitude; ++point) {
      const std::size_t exclusion_count = std::ranges::count_if(
          election.all, [point](const Range& interval) { return !interval.contains(point); });
      if (exclusion_count <= get_tolerated_liar_count(election.server_count)) {
        expected = Range{expected ? expected->low : point, point};
        has_survivor |= election.prior.contains(point);
      }
    }
    expected =
        has_survivor ? std::optional(expected->intersect_with(election.prior)) : std::nullopt;
    RC_ASSERT(find_hull(election.server_count, election.all, election.prior) == expected);
  });
}

TEST(IntervalVoteTest, HoldsTrueValueAndIsNoWiderThanWithLiarsSilent) {
  check_property([] {
    const Election election = draw_election(true);
    const Range hull = find_hull(election.server_count, election.all, election.prior).value();
    const Range honest_hull =
        find_hull(election.server_count, election.honest, election.prior).value();
    RC_ASSERT(hull.contains(0));
    RC_ASSERT(hull.intersect_with(honest_hull) == hull);
  });
}

TEST(IntervalVoteTest, LiarsAtMidpointOfDetouredServersExcludeNothing) {
  const Range detoured{-100, 3100};
  const Range lying{1400, 1600};
  EXPECT_EQ(find_hull(6, {detoured, detoured, detoured, detoured, lying, lying}, {-9000, 9000}),
            detoured);
}

TEST(IntervalVoteTest, AgreementNeedsCommonPoint) {
  IntervalVote<int> vote(2);
  for (const Range interval : {Range{0, 2}, Range{2, 4}, Range{4, 6}, Range{7, 9}}) {
    vote.add_interval(interval);
  }
  EXPECT_EQ(vote.count_max_agreement(), 2);
}

}  // namespace
}  // namespace curlew
