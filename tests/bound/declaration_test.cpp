#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class DeclarationTest : public testing::Test, public BoundDriver {
 protected:
  void SetUp() override {
    set_on_all_paths(&ScriptedPath::min_delays, {.forward = 140us, .reverse = 100us});
    run_for(2min);
  }

  [[nodiscard]] bool is_disproved(std::size_t server_index) const {
    return estimator.get_diagnostics(counter).sources[server_index].is_declaration_disproved;
  }
};

TEST_F(DeclarationTest, EachDirectionNarrowsItsOwnEnd) {
  update_bound();
  EXPECT_NEAR(to_microseconds(bound.value().latest - true_time), 10 + 15 + 8, 6);
  EXPECT_NEAR(to_microseconds(true_time - bound->earliest), 50 + 15 + 8, 6);
  EXPECT_FALSE(bound->route_compensated);
  EXPECT_FALSE(is_disproved(0));
}

TEST_F(DeclarationTest, TermsAddUpToHalfWidth) {
  advance_time(10s);
  update_bound();
  const BoundTerms terms = estimator.get_diagnostics(counter).bound_terms.value();
  EXPECT_NEAR(to_microseconds(terms.path), 33, 4);
  EXPECT_NEAR(to_microseconds(terms.root_distance), 15.3, 0.1);
  EXPECT_NEAR(to_microseconds(terms.path + terms.root_distance + terms.rate_uncertainty),
              to_microseconds(bound.value().latest - bound->earliest) / 2, 0.01);
}

TEST_F(DeclarationTest, DisproofLastsUntilDeclarationChanges) {
  paths[0].forward_delay = 20us;
  run_for(1s);
  paths[0].forward_delay = 150us;
  EXPECT_EQ(run_for(10min), 0);
  EXPECT_TRUE(is_disproved(0));
  EXPECT_EQ(estimator.get_verdict(0), SourceVerdict::kAccepted);
  paths[0].min_delays.forward = 15us;
  run_for(1s);
  EXPECT_FALSE(is_disproved(0));
}

TEST(DeclarationCheckTest, ImpossibleResidenceTimeIsNoEvidence) {
  const auto is_disproved_by = [](Duration elapsed, Duration residence) {
    DeclarationCheck check;
    std::ignore = check.add_exchange({.server_transmit = UnixTime{residence},
                                      .counter_receive = CounterTime{elapsed},
                                      .min_delays = {140us, 100us}},
                                     {});
    return check.is_disproved();
  };
  EXPECT_FALSE(is_disproved_by(300us, 5ms));
  EXPECT_TRUE(is_disproved_by(300us, 100us));
  EXPECT_TRUE(is_disproved_by(200us, 5ms));
}

TEST_F(DeclarationTest, DisproofOnMostPathsDiscardsBoundThatRestedOnThem) {
  checks_coverage = false;
  run_for(1'000s, [&] { add_delay_to_all_paths(-100ns, 100ns); });
  update_bound();
  ASSERT_LT(bound.value().latest, true_time);
  checks_coverage = true;
  add_delay_to_all_paths(0us, -150us);
  EXPECT_LE(run_for(1min), 1);
  EXPECT_TRUE(is_disproved(5));
}

}  // namespace
}  // namespace curlew
