// What an update of the page does besides a publication, and how often it publishes.

#include "client/page_reader.h"
#include "host/world/host_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

class PageUpdateTest : public HostFixture {
 public:
  void handle_publication(const Segment& /*segment*/) override { ++publication_count; }

  int publication_count = 0;
};

TEST_F(PageUpdateTest, QuorumWhoseTimeIsRefusedClearsTheQuorumLostAlarm) {
  synchronize_host();
  stop_servers(6);
  run_for(1min);
  ASSERT_TRUE(is_alarm_active(AlarmKind::kQuorumLost));
  servers.assign(6, {});
  set_server_errors(6, 1h);
  run_for(1min);
  ASSERT_EQ(get_status().limit, ServiceLimit::kForwardJump);
  EXPECT_FALSE(is_alarm_active(AlarmKind::kQuorumLost));
}

TEST_F(PageUpdateTest, BoundNearItsLimitIsNotPublishedAfterEachExchange) {
  for (const Duration delay : {900us, 940us}) {
    reboot_machine(1min);
    set_one_way_delay(delay);
    synchronize_host();
    publication_count = 0;
    run_for(100s);
    EXPECT_LT(publication_count, 250) << delay.count();
    EXPECT_EQ(unanswered_probe_count, 0) << delay.count();
  }
}

TEST_F(PageUpdateTest, BoundThatIsTooWideIsNotPublishedAfterEachExchange) {
  synchronize_host();
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  run_for(3min);
  ASSERT_EQ(get_status().limit, ServiceLimit::kBoundTooWide);
  publication_count = 0;
  run_for(100s);
  EXPECT_LT(publication_count, 120);
  set_one_way_delay(100us);
  EXPECT_LT(run_until_answer(), 1500ms);
}

TEST_F(PageUpdateTest, BoundAtItsLimitIsNotPublishedAfterEachExchange) {
  set_one_way_delay(950us);
  for (TestServer& server : servers) {
    server.queue_mean = 20us;
  }
  start_host();
  run_for(2min);
  publication_count = 0;
  run_for(100s);
  EXPECT_OPEN_BUG(publication_count, testing::Lt(250), testing::Lt(700),
                  "journal/bug-history-grows-near-bound-limit.md");
}

TEST_F(PageUpdateTest, RingReachesBackTenSecondsAfterTheAcquisition) {
  for (const auto& [poll_interval, delay] :
       {std::pair<Duration, Duration>{1s, 100us}, {125ms, 100us}, {100ms, 40us}, {125ms, 3ms}}) {
    reboot_machine(1min);
    settings.poll_interval = poll_interval;
    set_one_way_delay(delay);
    start_host();
    run_for(31s);
    for (int index = 0; index < 300; ++index) {
      run_for(100ms);
      ASSERT_NE(convert_past_counter(*page, read_counter() - Duration{10s}.count()).status,
                ClockStatus::kTooOld)
          << poll_interval.count() << " " << delay.count() << " " << index;
      ASSERT_NE(read_clock().status, ClockStatus::kHoldover);
    }
  }
}

}  // namespace
}  // namespace curlew
