#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class DeclarationTest : public testing::Test, public BoundDriver {
 protected:
  DeclarationTest() : BoundDriver({.server_count = 6, .route_floors = {}}) {}

  void SetUp() override {
    set_on_all_paths(&ScriptedPath::min_delays, {.forward = 140us, .reverse = 100us});
    run_for(2min);
  }
};

TEST_F(DeclarationTest, EachDirectionNarrowsItsOwnEnd) {
  update_bound();
  EXPECT_NEAR(to_microseconds(bound.value().latest - true_time), 10 + 15 + 8, 6);
  EXPECT_NEAR(to_microseconds(true_time - bound->earliest), 50 + 15 + 8, 6);
}

TEST_F(DeclarationTest, TermsAddUpToHalfWidth) {
  advance_time(10s);
  update_bound();
  const BoundTerms terms = get_diagnostics().bound_terms.value();
  EXPECT_NEAR(to_microseconds(terms.path), 33, 4);
  EXPECT_NEAR(to_microseconds(terms.root_distance), 15.3, 0.1);
  EXPECT_NEAR(to_microseconds(terms.path + terms.root_distance + terms.rate_uncertainty),
              to_microseconds(bound.value().latest - bound->earliest) / 2, 0.01);
}

TEST_F(DeclarationTest, LowerDeclarationDropsTheLimitsThatRestedOnTheOldOne) {
  paths[0].min_delays = {};
  poll_server(0);
  EXPECT_GT(get_diagnostics().sources[0].latest.value() - true_time, 150us);
}

}  // namespace
}  // namespace curlew
