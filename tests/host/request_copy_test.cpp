// The host sends each request twice, and only the later copy has a NIC transmit timestamp.

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

class RequestCopyTest : public HostFixture {
 protected:
  struct PendingReply {
    std::size_t server_index = 0;
    CounterTicks counter_send = 0;
    CounterTicks counter_receive = 0;
    NtpPacket packet;
  };

  void send_packet(std::size_t server_index, FlowId /*flow_id*/, ByteView packet) override {
    const TestServer& server = servers[server_index];
    const Duration queue_delay = has_copy && server_index < copied_server_count ? 180us : 0us;
    for (const Duration departure : {Duration{}, queue_delay}) {
      const Duration arrival = departure + server.forward_delay;
      const UnixTime server_time = true_time + arrival + server.server_error;
      PendingReply reply{server_index, read_counter() + queue_delay.count(),
                         read_counter() + (arrival + server.reverse_delay + 1us).count()};
      ASSERT_TRUE(is_answered(responder.answer_request(
          packet, {.receive = server_time, .transmit = server_time}, reply.packet)));
      if (departure == Duration{} || !is_original_lost) {
        pending_replies.push_back(reply);
      }
    }
    if (server_index == 0) {
      // A second reply to the same request, with another receive timestamp.
      const UnixTime server_time = true_time + server.forward_delay + 1us;
      ASSERT_TRUE(is_answered(responder.answer_request(
          packet, {.receive = server_time, .transmit = server_time}, last_duplicate)));
    }
  }

  void handle_probe(const Reading& /*reading*/) override {
    while (!pending_replies.empty() && pending_replies.front().counter_receive < read_counter()) {
      const PendingReply reply = pending_replies.front();
      pending_replies.pop_front();
      host->handle_packet(reply.server_index, reply.packet.get_bytes(), reply.counter_receive,
                          read_counter(), reply.counter_send);
    }
  }

  void deliver_duplicate(const NtpPacket& packet) {
    host->handle_packet(0, packet.get_bytes(), read_counter(), read_counter(), std::nullopt);
  }

  NtpPacket last_duplicate;
  bool has_copy = false;
  std::size_t copied_server_count = kMaxServerCount;
  bool is_original_lost = false;
  ServerResponder responder;
  std::deque<PendingReply> pending_replies;
};

TEST_F(RequestCopyTest, BoundFromLateTimestampsIsWithdrawn) {
  synchronize_host();
  has_copy = true;
  run_for(3s);
  unanswered_probe_count = 0;
  run_for(2min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

class CopyBesideLiarsTest : public RequestCopyTest, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(LieMicroseconds, CopyBesideLiarsTest,
                         testing::Values(-190, -150, 150, 190));

TEST_P(CopyBesideLiarsTest, OneCopiedPathMakesNoAnswerWrong) {
  servers[4].server_error = servers[5].server_error = GetParam() * 1us;
  synchronize_host();
  has_copy = true;
  copied_server_count = 1;
  run_for(5min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

class UndeclaredBoundWithCopiesTest : public RequestCopyTest {
 protected:
  [[nodiscard]] bool needs_undeclared_bound() const override { return true; }

  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override {
    ASSERT_TRUE(bound);
    ++bound_count;
    miss_count += bound->earliest > get_utc() || bound->latest < get_utc() ? 1 : 0;
  }

  int bound_count = 0;
  int miss_count = 0;
};

TEST_F(UndeclaredBoundWithCopiesTest, HoldsWithoutAnyDuplicate) {
  settings.is_single_link = true;
  servers[4].server_error = servers[5].server_error = -150us;
  synchronize_host();
  has_copy = is_original_lost = true;
  copied_server_count = 1;
  expected_error.reset();
  run_for(1min);
  kill_host();
  start_host();
  run_for(1min);
  EXPECT_LT(UnixTime{Duration{read_clock().latest_ns}}, true_time);
  EXPECT_GT(bound_count, 100);
  EXPECT_EQ(miss_count, 0);
}

TEST_F(RequestCopyTest, CarriedAnswersOutlastCopiesInADetour) {
  settings.route_floors = kCarriedRouteFloors;
  synchronize_host();
  run_for(20min);
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  run_for(5min);
  ASSERT_TRUE(read_clock().route_compensated);
  has_copy = true;
  run_for(10min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

/// The parameter selects the second of a block in which the request is sent.
class DirectCopyTest : public RequestCopyTest, public testing::WithParamInterface<int> {
 protected:
  void start_detour() {
    // Faster polls would evict the request from the association before its duplicate arrives.
    settings.min_poll_interval = settings.poll_interval;
    settings.route_floors = kCarriedRouteFloors;
    synchronize_host();
    for (std::size_t index = 0; index < 4; ++index) {
      servers[index].forward_delay += 3ms;
    }
    run_for(5min + GetParam() * 1s);
    ASSERT_TRUE(read_clock().route_compensated);
  }

  /// Gives one request of the first server `forward_delay`, and a second reply 3 s later.
  void duplicate_request(Duration forward_delay) {
    const Duration detour_delay = std::exchange(servers[0].forward_delay, forward_delay);
    last_duplicate = {};
    while (last_duplicate.get_bytes().empty() && !HasFailure()) {
      run_for(1ms);
    }
    const NtpPacket duplicate = last_duplicate;
    servers[0].forward_delay = detour_delay;
    run_for(3s);
    deliver_duplicate(duplicate);
  }
};

INSTANTIATE_TEST_SUITE_P(StartSeconds, DirectCopyTest, testing::Range(0, 6));

TEST_P(DirectCopyTest, CarriedAnswersOutlastItsRetraction) {
  start_detour();
  duplicate_request(100us);
  run_for(3min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RequestCopyTest, OneDuplicateDoesNotWidenTheBoundToAQueue) {
  synchronize_host();
  set_one_way_delay(600us);
  run_for(2s);
  deliver_duplicate(last_duplicate);
  run_for(5s);
  EXPECT_LT(read_clock().get_bound_ns(), 200'000);
}

TEST_F(RequestCopyTest, LateDuplicateDoesNotDiscardTheBound) {
  settings.poll_interval = 16s;
  synchronize_host();
  run_for(10min);
  const NtpPacket duplicate = last_duplicate;
  run_for(50s);
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  unanswered_probe_count = 0;
  deliver_duplicate(duplicate);
  run_for(10s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RequestCopyTest, DuplicateOfTheFirstRequestKeepsTheAnswers) {
  settings.poll_interval = 16s;
  start_host();
  while (last_duplicate.get_bytes().empty() && !HasFailure()) {
    run_for(1ms);
  }
  const NtpPacket duplicate = last_duplicate;
  run_for(2s);
  unanswered_probe_count = 0;
  run_for(1s);
  ASSERT_EQ(unanswered_probe_count, 0);
  deliver_duplicate(duplicate);
  run_for(5s);
  EXPECT_EQ(unanswered_probe_count, 0);
}

TEST_F(RequestCopyTest, CopiesFromTheStartMakeNoAnswerWrong) {
  has_copy = true;
  synchronize_host();
}

// Only a false `single_link` declaration gives the host these timestamps.
TEST_F(RequestCopyTest, UnnoticedCopiesMissByAtMostTheirQueueUntilTheyEnd) {
  synchronize_host();
  has_copy = is_original_lost = true;
  const auto healthy_error = std::exchange(expected_error, std::nullopt);
  run_for(2min);
  const Duration miss = true_time - UnixTime{Duration{read_clock().latest_ns}};
  EXPECT_GT(miss, 0us);
  EXPECT_LE(miss, 180us);
  has_copy = is_original_lost = false;
  run_for(3min);
  expected_error = healthy_error;
  unanswered_probe_count = 0;
  run_for(1min);
  EXPECT_EQ(unanswered_probe_count, 0);
}

}  // namespace
}  // namespace curlew
