#include <fmt/format.h>
#include <gtest/gtest.h>

#include "bench/sim/scenario_file.h"
#include "bench/simulate/simulation.h"

namespace curlew {
namespace {

/// The parameter is the kind of the source "third", which gives the site its third near vote.
class SimulatedPtpSourceTest : public testing::TestWithParam<const char*> {
 protected:
  static Score score_site(std::string_view events) {
    return score_simulation(sim::parse_scenario(fmt::format(R"(
        name = "ptp"
        warmup = "4m"
        duration = "10m"
        start_time = "2027-06-30T23:54:00Z"
        tolerated_liars = 2
        site = [{{name = "near", hosts = 2}}, {{name = "far", hosts = 0}}]
        link = [{{between = ["near", "near"], delay = "20us"}},
                {{between = ["near", "far"], delay = "200us"}}]
        server = [{{name = "n1", site = "near"}}, {{name = "n2", site = "near"}},
                  {{name = "third", site = "near", kind = "{}", max_error = "2us"}},
                  {{name = "f1", site = "far"}}, {{name = "f2", site = "far"}},
                  {{name = "f3", site = "far"}}]
        event = [{}])",
                                                            GetParam(), events),
                                                "ptp.toml")
                                .value());
  }
};

TEST_P(SimulatedPtpSourceTest, KeepsBoundWhileWanIsCut) {
  const Score score = score_site("{at = '3m', kind = 'loss', probability = 1, links = 'remote'}");
  EXPECT_EQ(score.fleet.availability, 1);
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_LT(score.fleet.bound_us.p99, 100);
}

TEST_P(SimulatedPtpSourceTest, NarrowsNoBoundWhileUnlockedSilentOrOnWrongTimeScale) {
  for (const std::string_view fault :
       {"kind = 'source_unlock'", "kind = 'source_unlock', step = '90us', rate_ppm = 1",
        "kind = 'server_outage'", "kind = 'server_error', step = '37s'"}) {
    const Score score = score_site(fmt::format("{{at = '1m', servers = ['third'], {}}}", fault));
    EXPECT_EQ(score.fleet.availability, 1) << fault;
    EXPECT_EQ(score.worst_host_coverage, 1) << fault;
    EXPECT_EQ(score.fleet.bound_within_100us, 0) << fault;
  }
}

TEST_P(SimulatedPtpSourceTest, CountsAgainAfterItsFaultOrThatOfHost) {
  for (const std::string_view fault : {"kind = 'source_unlock', step = '37s', servers = ['third']",
                                       "kind = 'server_outage', servers = ['third']",
                                       "kind = 'pause'", "kind = 'restart', mode = 'reboot'"}) {
    const Score score = score_site(fmt::format("{{at = '1m', duration = '2m', {}}}", fault));
    EXPECT_EQ(score.worst_host_coverage, 1) << fault;
    EXPECT_EQ(score.fleet.bound_within_100us, 1) << fault;
  }
}

TEST_P(SimulatedPtpSourceTest, FollowsLeapSecond) {
  const Score score = score_site("{at = '6m', kind = 'leap_second'}");
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_GT(score.fleet.bound_within_100us, 0.9);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SimulatedPtpSourceTest, testing::Values("ptp", "phc"));

/// A hardware clock has no network path.
class SimulatedPtpPathTest : public SimulatedPtpSourceTest {};

TEST_P(SimulatedPtpPathTest, KeepsItsRegularPollsBehindALongQueue) {
  const Score score = score_site(
      "{at = '1m', duration = '170s', kind = 'congestion', servers = ['third'], "
      "utilization = 0.9, queue_mean = '300ms'}");
  EXPECT_EQ(score.fleet.bound_within_100us, 1);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SimulatedPtpPathTest, testing::Values("ptp"));

}  // namespace
}  // namespace curlew
