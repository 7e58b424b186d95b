#include "apps/curlewctl/survey/health_proposal.h"

#include <gmock/gmock.h>

#include <vector>

#include "ntp/packet.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class HealthProposalTest : public testing::Test {
 protected:
  /// Adds a reply for each second from an update of an NTPsec server to the next.
  void add_update_interval(int second_count) {
    for (int age_s = 0; age_s < second_count; ++age_s) {
      replies.push_back({1ms + age_s * 15us, age_s, make_reference_id("GPS"), 1});
    }
  }

  [[nodiscard]] std::string get_error() const {
    const Result<HealthyState> state = propose_healthy_state(replies);
    return state ? "" : state.error().message;
  }

  std::vector<AdvertisedError> replies;
};

TEST_F(HealthProposalTest, ProposesTheLowestPeakBeforeAnUpdate) {
  for (const int second_count : {32, 16, 16, 3}) {
    add_update_interval(second_count);
  }
  EXPECT_EQ(propose_healthy_state(replies),
            (HealthyState{1'225us, 1, 64s, make_reference_id("GPS")}));
}

TEST_F(HealthProposalTest, IgnoresAHoldoverThatBeganBeforeTheSurvey) {
  add_update_interval(3600);
  replies.erase(replies.begin(), replies.end() - 20);
  const std::vector<AdvertisedError> holdover = replies;
  for (const int second_count : {1, 16}) {
    replies = holdover;
    add_update_interval(second_count);
    EXPECT_THAT(get_error(), testing::HasSubstr("holdover, or --duration"));
    while (replies.size() < 60) {
      add_update_interval(second_count);
    }
    EXPECT_EQ(propose_healthy_state(replies),
              (HealthyState{1ms + (second_count - 1) * 15us, 1, 2s * second_count,
                            make_reference_id("GPS")}));
  }
}

TEST_F(HealthProposalTest, ServerAboveStratum1MayChangeItsUpstreamServer) {
  replies = {{400'001ns, 0, 0xc000'0201, 2}, {390us, 0, 0xc000'0202, 2}};
  EXPECT_EQ(propose_healthy_state(replies), (HealthyState{401us, 2, 2s}));
}

TEST_F(HealthProposalTest, RefusesRepliesThatDoNotShowAHealthyServer) {
  EXPECT_THAT(get_error(), testing::HasSubstr("no valid reply"));
  add_update_interval(60);
  EXPECT_THAT(get_error(), testing::HasSubstr("holdover, or --duration"));
  add_update_interval(2);
  replies.back().reference_age_s.reset();
  EXPECT_THAT(get_error(), testing::HasSubstr("no reference timestamp"));
  replies.back().reference_id = make_reference_id("OCXO");
  EXPECT_THAT(get_error(), testing::HasSubstr("changed"));
  for (const std::uint8_t stratum : {std::uint8_t{1}, std::uint8_t{10}}) {
    replies = {{.reference_age_s = 0, .stratum = stratum, .is_local_reference = true}};
    EXPECT_THAT(get_error(), testing::HasSubstr("its own clock"));
  }
}

}  // namespace
}  // namespace curlew
