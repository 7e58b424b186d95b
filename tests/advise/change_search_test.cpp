#include "bench/advise/change_search.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

namespace curlew::advise {
namespace {

using enum Change;
using OutcomeModel = std::function<Outcome(ChangeSet)>;

ChangeSet make_set(std::initializer_list<Change> changes) {
  ChangeSet set;
  for (const Change change : changes) {
    set = set.add_change(change);
  }
  return set;
}

Outcome make_outcome(double proved_share, double width_us) {
  return {.proved_share = proved_share, .availability = 1, .median_bound_us = width_us};
}

/// Each of `reductions_us` narrows a bound of 300 us. Nothing is proved above 50 us.
OutcomeModel make_additive_model(const std::map<Change, double>& reductions_us) {
  return [reductions_us](ChangeSet set) {
    double width_us = 300;
    for (const auto& [change, reduction_us] : reductions_us) {
      width_us -= set.has_change(change) ? reduction_us : 0;
    }
    return make_outcome(width_us <= 50 ? 1 : 0, std::max(width_us, 1.0));
  };
}

SearchResult search_model(const OutcomeModel& screen, const OutcomeModel& other_seed,
                          ChangeSet candidates = ChangeSet::make_full_set()) {
  std::set<ChangeSet> screened_sets;
  const auto screen_sets = [&](std::span<const ChangeSet> sets) {
    std::vector<Outcome> outcomes;
    for (const ChangeSet set : sets) {
      EXPECT_TRUE(screened_sets.insert(set).second);
      outcomes.push_back(screen(set));
    }
    return outcomes;
  };
  return search_changes(candidates, {screen_sets, [&](ChangeSet set) {
                                       return std::vector{screen(set), other_seed(set)};
                                     }});
}

TEST(ChangeSearchTest, WidthOrdersChangesThatOnlyPayTogether) {
  const auto model = make_additive_model({{kPriority, 30}, {kRelays, 150}, {kNicTimestamps, 80}});
  const SearchResult result = search_model(model, model);
  EXPECT_TRUE(result.meets_goal());
  ASSERT_EQ(result.steps.size(), 3U);
  EXPECT_EQ(result.steps[0].change, kRelays);
  EXPECT_EQ(result.steps[1].change, kNicTimestamps);
  EXPECT_EQ(result.steps[2].change, kPriority);
  EXPECT_EQ(result.single_changes[0].change, kRelays);
}

TEST(ChangeSearchTest, PrefersSufficientConfigurationToEquipment) {
  const auto model = make_additive_model({{kRelays, 280}, {kDeclarations, 200}, {kPriority, 55}});
  EXPECT_EQ(search_model(model, model).recommended, make_set({kDeclarations, kPriority}));
}

TEST(ChangeSearchTest, KeepsOnlyUsefulChangesBelowTheGoal) {
  const auto model = make_additive_model({{kDeclarations, 100}, {kRelays, 1}});
  const SearchResult result = search_model(model, model);
  EXPECT_FALSE(result.meets_goal());
  EXPECT_EQ(result.recommended, make_set({kDeclarations}));
}

TEST(ChangeSearchTest, ContinuesIfAnotherSeedMissesTheGoal) {
  const SearchResult result = search_model(make_additive_model({{kRelays, 255}, {kPriority, 20}}),
                                           make_additive_model({{kRelays, 245}, {kPriority, 20}}));
  EXPECT_TRUE(result.meets_goal());
  EXPECT_EQ(result.recommended, make_set({kRelays, kPriority}));
}

TEST(ChangeSearchTest, RecommendedSetNeverBrokeAPromiseInRandomModels) {
  std::size_t recommendation_count = 0;
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    const auto draw_model = [&random]() -> OutcomeModel {
      std::vector<Outcome> outcomes;
      for (unsigned bits = 0; bits <= ChangeSet::make_full_set().bits; ++bits) {
        const double share = std::clamp(std::uniform_real_distribution(-0.5, 1.1)(random), 0., 1.);
        outcomes.push_back(make_outcome(share, std::uniform_real_distribution(20., 400.)(random)));
        outcomes.back().broken_promises.resize(random() % 4 == 0 ? 1 : 0);
      }
      return [outcomes](ChangeSet set) { return outcomes.at(set.bits); };
    };
    const OutcomeModel screen = draw_model();
    const OutcomeModel other_seed = draw_model();
    const ChangeSet candidates{static_cast<unsigned>(random()) & ChangeSet::make_full_set().bits};
    const SearchResult result = search_model(screen, other_seed, candidates);
    const ChangeSet set = result.recommended;
    ASSERT_EQ(set.bits & ~candidates.bits, 0U) << seed;
    ASSERT_EQ(result.steps.size(), set.list_changes().size()) << seed;
    ASSERT_EQ(result.meets_goal(), screen(set).meets_goal() && other_seed(set).meets_goal())
        << seed;
    ASSERT_TRUE(set.is_empty() || (screen(set).is_safe() && other_seed(set).is_safe())) << seed;
    for (const Change change : set.list_changes()) {
      ASSERT_TRUE(!screen({}).is_safe() || screen(make_set({change})).is_safe()) << seed;
    }
    recommendation_count += set.is_empty() ? 0 : 1;
  }
  EXPECT_GT(recommendation_count, 1000U);
}

}  // namespace
}  // namespace curlew::advise
