#include <gtest/gtest.h>

#include "bound/bound_driver.h"
#include "estimator/point/point_estimator.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Starts five minutes into a detour on every path, where only the carried interval gives an
/// answer.
class SavedStateTest : public testing::Test, public BoundDriver {
 protected:
  void SetUp() override {
    run_for(5min);
    for (std::size_t index = 0; index < paths.size(); ++index) {
      paths[index].forward_delay += 2ms + index * 1ms;
    }
    run_for(5min);
  }
};

TEST_F(SavedStateTest, SameBootResumesWithoutGap) {
  advance_time(15s);
  ASSERT_TRUE(restart_from(save_state()));
  update_bound();
  EXPECT_LT(get_max_error(), 851us);
  EXPECT_EQ(run_for(10min), 0);
}

TEST_F(SavedStateTest, CarriedPathsFollowReorderedServers) {
  std::ranges::reverse(paths);
  std::ranges::reverse(saved_server_indexes);
  saved_server_indexes[0].reset();
  ASSERT_TRUE(restart_from(save_state()));
  EXPECT_EQ(run_for(10min), 0);
}

TEST_F(SavedStateTest, StateOfOtherServersIsIgnored) {
  std::fill_n(saved_server_indexes.begin(), 4, std::nullopt);
  ASSERT_TRUE(restart_from(save_state()));
  EXPECT_EQ(run_for(60s), 60);
}

TEST_F(SavedStateTest, StateOfOtherBootIsIgnored) {
  true_time += 700us;
  rate.ppb = -400'000;
  ASSERT_TRUE(restart_from(save_state(), false));
  EXPECT_EQ(run_for(60s), 60);
  EXPECT_EQ(get_diagnostics().contradiction_count, 0);
}

TEST_F(SavedStateTest, StateFromLaterCounterValueIsIgnored) {
  counter -= 1min;
  ASSERT_TRUE(restart_from(save_state()));
  EXPECT_EQ(run_for(60s), 60);
}

TEST_F(SavedStateTest, StaleStateKeepsCoverageAfterUnseenSwap) {
  const Bytes state = save_state();
  add_delay_to_all_paths(-1ms, 1ms);
  for (const Duration further_age : {10s, 100s, 3'600s, 1'000'000s}) {
    advance_time(further_age);
    ASSERT_TRUE(restart_from(state));
    run_for(30s);
    EXPECT_TRUE(bound);
    EXPECT_EQ(get_diagnostics().contradiction_count, 0);
  }
}

TEST_F(SavedStateTest, TruncatedStateGivesNoBoundAndOnlyAnIntactRate) {
  const Bytes state = save_state();
  ByteReader reader(state);
  point::PointEstimator(settings).restore_state(reader, {});
  const std::size_t estimate_size = state.size() - reader.get_remaining_size();
  ASSERT_TRUE(restart_from(state));
  const std::optional<Rate> saved_rate = get_diagnostics().local_rate;
  ASSERT_TRUE(saved_rate);
  for (std::size_t size = 0; size < state.size(); ++size) {
    ASSERT_EQ(restart_from(ByteView(state).first(size)), size >= estimate_size) << size;
    ASSERT_EQ(get_diagnostics().local_rate, size >= estimate_size ? saved_rate : std::nullopt)
        << size;
    ASSERT_FALSE(estimator->update_estimate(counter)) << size;
  }
}

// The calibration's checksum rejects corrupt bytes. This test is for the sanitizers.
TEST_F(SavedStateTest, RecoversFromAnyCorruptByte) {
  checks_coverage = false;
  const ScriptedNetwork network = static_cast<const ScriptedNetwork&>(*this);
  const Bytes state = save_state();
  for (std::size_t offset = 0; offset < state.size(); ++offset) {
    for (const std::uint8_t mask : Bytes{0x20, 0x7f, 0x80}) {
      Bytes corrupt = state;
      corrupt[offset] ^= mask;
      static_cast<ScriptedNetwork&>(*this) = network;
      std::ignore = restart_from(corrupt);
      run_for(20s);
      ASSERT_TRUE(bound) << offset;
    }
  }
}

}  // namespace
}  // namespace curlew
