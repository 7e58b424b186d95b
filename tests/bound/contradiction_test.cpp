#include <gtest/gtest.h>

#include "bound/bound_driver.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class ContradictionTest : public testing::Test, public BoundDriver {
 protected:
  void SetUp() override { run_for(5min); }

  void set_liars(std::initializer_list<std::size_t> indexes) {
    std::ranges::fill(paths, ScriptedPath{});
    for (const std::size_t index : indexes) {
      paths[index].server_error = 200ms;
    }
  }

  AcquisitionState get_state() const { return get_diagnostics().acquisition_state; }

  void expect_recovery() {
    EXPECT_LE(run_for(1min), 4);
    EXPECT_EQ(get_state(), AcquisitionState::kAcquired);
  }
};

TEST_F(ContradictionTest, ThreeLiarsGiveNoBoundInAnyOrderOfReplies) {
  set_liars({0, 1, 2});
  EXPECT_EQ(run_for(1s), 1);
  for (int poll_count = 0; poll_count < 5'000; ++poll_count) {
    poll_server(random() % paths.size());
    update_bound();
    ASSERT_FALSE(bound) << poll_count;
    advance_time(160ms);
  }
  EXPECT_EQ(get_state(), AcquisitionState::kContradiction);
  EXPECT_EQ(get_diagnostics().contradiction_count, 1);
  set_liars({});
  expect_recovery();
}

TEST_F(ContradictionTest, ThreeLiarsThatAnswerFirstAtStartAreNotFollowed) {
  set_liars({0, 1, 2});
  estimator = make_feed_forward_estimator(settings);
  for (std::size_t index = 0; index < paths.size(); ++index) {
    poll_server(index);
    update_bound();
    EXPECT_FALSE(bound);
  }
  EXPECT_EQ(get_diagnostics().contradiction_count, 1);
}

TEST_F(ContradictionTest, OneRemainingLiarCannotKeepAWrongBound) {
  checks_coverage = false;
  for (const std::size_t index : {0, 1}) {
    paths[index].forward_delay = paths[index].reverse_delay = 10us;
  }
  run_for(200s, [&] {
    for (const std::size_t index : {2, 3, 4}) {
      paths[index].server_error += 1300ns;
    }
  });
  update_bound();
  ASSERT_GT(bound.value().earliest, true_time);
  run_for(200s, [&] {
    for (const std::size_t index : {3, 4}) {
      paths[index].server_error -= 1300ns;
    }
  });
  // The liar and the two near servers exclude the points between the bound and true time.
  run_for(1min);
  checks_coverage = true;
  EXPECT_EQ(run_for(1min), 0);
}

TEST_F(ContradictionTest, PairThatFollowsAReturnedPairIsOutvoted) {
  set_liars({0, 1});
  EXPECT_EQ(run_for(30s), 0);
  set_liars({2, 3});
  EXPECT_EQ(run_for(5min), 0);
  EXPECT_EQ(get_diagnostics().contradiction_count, 0);
}

TEST_F(ContradictionTest, PairThatFollowsASilentPairWithinLiarWindowIsCounted) {
  set_liars({0, 1});
  EXPECT_EQ(run_for(30s), 0);
  set_liars({2, 3});
  paths[0].is_reachable = paths[1].is_reachable = false;
  EXPECT_EQ(run_for(1s), 1);
  EXPECT_EQ(get_diagnostics().contradiction_count, 1);
  paths[0].is_reachable = paths[1].is_reachable = true;
  expect_recovery();
}

TEST_F(ContradictionTest, PairsThatAreOneLiarWindowApartAreTolerated) {
  set_liars({0, 1});
  EXPECT_EQ(run_for(30s), 0);
  set_liars({});
  EXPECT_EQ(run_for(3min), 0);
  set_liars({2, 3});
  EXPECT_EQ(run_for(30s), 0);
}

TEST_F(ContradictionTest, SmallLiesOfAlternatingPairsEndWithLies) {
  for (const Duration pause : {1s, 0s}) {
    paths[0].server_error = paths[1].server_error = 280us;
    run_for(3s);
    checks_coverage = pause > 0s;
    paths[0].server_error = paths[1].server_error = 0us;
    run_for(pause);
    paths[2].server_error = paths[3].server_error = 280us;
    poll_server(2);
    update_bound();
    run_for(3s);
    set_liars({});
    checks_coverage = true;
    EXPECT_LE(run_for(5min), 3);
  }
}

// Four servers that take turns look the same, if each lies whenever it answers this host.
TEST_F(ContradictionTest, FourLiarsAreNotFollowedForALiarWindowEvenAfterARestart) {
  set_liars({0, 1, 2, 3});
  EXPECT_EQ(run_for(30s), 30);
  ASSERT_TRUE(restart_from(save_state()));
  estimator->require_full_quorum();
  EXPECT_EQ(run_for(149s), 149);
  set_liars({});
  expect_recovery();
}

TEST_F(ContradictionTest, RecoversFromFrozenCounterAcrossARestart) {
  true_time += 10s;
  for (const std::size_t index : {0, 1, 2}) {
    poll_server(index);
  }
  update_bound();
  ASSERT_EQ(get_state(), AcquisitionState::kContradiction);
  ASSERT_TRUE(restart_from(save_state()));
  estimator->require_full_quorum();
  expect_recovery();
}

TEST_F(ContradictionTest, RecoversFromFrozenCounter) {
  true_time += 10s;
  expect_recovery();
  EXPECT_EQ(get_diagnostics().contradiction_count, 1);
}

TEST_F(ContradictionTest, RecoversFromAFreezeThatTwoDistantServersCannotShow) {
  for (const std::size_t index : {4, 5}) {
    paths[index].forward_delay = paths[index].reverse_delay = 20ms;
    paths[index].queue_mean = 3ms;
  }
  run_for(5min);
  true_time += 3ms;
  expect_recovery();
}

TEST_F(ContradictionTest, DelayedRepliesOfTheHonestServersDoNotMakeFourLiarsAJump) {
  set_liars({0, 1, 2, 3});
  EXPECT_EQ(run_for(3s), 3);
  paths[4].forward_delay = paths[5].forward_delay = 201ms;
  EXPECT_EQ(run_for(1s), 1);
  set_liars({0, 1, 2, 3});
  EXPECT_EQ(run_for(10s), 10);
}

TEST_F(ContradictionTest, MarginsOutlastAContradictionThatPrecedesTheNextBound) {
  paths[0].server_error = 280us;
  run_for(3s);
  estimator->handle_time_scale_step();
  set_liars({1, 2, 3});
  paths[0].server_error = 280us;
  checks_coverage = false;
  run_for(1s);
  ASSERT_EQ(get_state(), AcquisitionState::kContradiction);
  run_for(3s, [this] {
    paths[1].is_reachable = paths[2].is_reachable = paths[3].is_reachable = false;
  });
  EXPECT_GE(get_diagnostics().sources[0].shift_margin, 250us);
}

TEST_F(ContradictionTest, RecoversFromCounterJump) {
  counter += 1h;
  expect_recovery();
  EXPECT_EQ(get_diagnostics().contradiction_count, 1);
}

TEST_F(ContradictionTest, RecoversFromRateStepPastEnvelope) {
  rate.ppb += 100'000;
  checks_coverage = false;
  run_for(10s);
  EXPECT_EQ(get_diagnostics().contradiction_count, 1);
  checks_coverage = true;
  expect_recovery();
}

TEST_F(ContradictionTest, ReportedDiscontinuityIsNoContradiction) {
  estimator->handle_counter_discontinuity();
  counter = CounterTime{};
  rate.ppb = -300'000;
  EXPECT_EQ(run_for(1min), 0);
  EXPECT_EQ(get_diagnostics().contradiction_count, 0);
}

}  // namespace
}  // namespace curlew
