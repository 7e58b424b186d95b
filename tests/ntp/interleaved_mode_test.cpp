#include <algorithm>
#include <random>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "ntp/exchange_fixture.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using enum ReplyStatus;

class InterleavedModeTest : public ExchangeFixture {
 protected:
  static constexpr Duration kSendLatency = 600ns;

  InterleavedModeTest() { client = ClientAssociation({.use_interleaved_mode = true}); }

  NtpPacket answer_and_timestamp(const NtpPacket& request) {
    const NtpPacket reply = answer_request(request);
    table.update_transmit_timestamp(get_header(reply).receive,
                                    to_ntp_timestamp(reading.transmit + kSendLatency));
    return reply;
  }

  ReplyResult poll_server() { return deliver_reply(answer_and_timestamp(make_request())); }

  void enter_interleaved_mode() {
    for (const ReplyStatus expected_status : {kMeasured, kMeasured, kDeferred}) {
      EXPECT_EQ(poll_server().status, expected_status);
    }
  }
};

TEST_F(InterleavedModeTest, CompletesThePreviousExchangeWithTheKernelTimestamp) {
  enter_interleaved_mode();
  const auto [status, measurement] = poll_server();
  ASSERT_EQ(status, kMeasured);
  EXPECT_EQ(measurement.counter_send, 9'000U);
  EXPECT_EQ(measurement.server_receive, kStartTime + 10us);
  EXPECT_EQ(measurement.server_transmit, kStartTime + 11us + kSendLatency);
  EXPECT_EQ(measurement.counter_receive, 12'000U);
  EXPECT_EQ(measurement.request_index, 3U);
  EXPECT_EQ(measurement.answered_request_index, 4U);
}

TEST_F(InterleavedModeTest, MeasuresAtOnceWithABasicServer) {
  server = ServerResponder();
  for (int iteration = 0; iteration < 5; ++iteration) {
    const auto [status, measurement] = poll_server();
    EXPECT_EQ(status, kMeasured);
    EXPECT_EQ(measurement.counter_receive, counter);
  }
}

TEST_F(InterleavedModeTest, MeasuresAtOnceAfterALostReply) {
  enter_interleaved_mode();
  answer_and_timestamp(make_request());
  const auto [status, measurement] = poll_server();
  EXPECT_EQ(status, kMeasured);
  EXPECT_EQ(measurement.counter_receive, counter);
}

TEST_F(InterleavedModeTest, StaysCausalUnderLossDuplicationAndReordering) {
  std::mt19937_64 generator(1);
  std::vector<NtpPacket> in_flight;
  std::set<std::uint64_t> measured_requests;
  std::uint64_t last_counter_receive = 0;
  std::size_t interleaved_count = 0;
  for (int step = 0; step < 200'000; ++step) {
    if (in_flight.empty() || generator() % 8 == 0) {
      in_flight.push_back(make_request());
    }
    std::swap(in_flight[generator() % in_flight.size()], in_flight.back());
    const NtpPacket packet = in_flight.back();
    if (const bool is_duplicated = generator() % 10 == 0; !is_duplicated) {
      in_flight.pop_back();
    }
    if (const bool is_lost = generator() % 10 == 0; is_lost) {
      continue;
    }
    if (get_header(packet).mode == NtpMode::kClient) {
      in_flight.push_back(answer_and_timestamp(packet));
    } else if (const auto [status, measurement] = deliver_reply(packet); status == kMeasured) {
      const Duration residence_time = measurement.server_transmit - measurement.server_receive;
      ASSERT_TRUE(residence_time == 1us || residence_time == 1us + kSendLatency);
      ASSERT_LT(kStartTime + Duration{measurement.counter_send}, measurement.server_receive);
      ASSERT_LT(measurement.server_transmit, kStartTime + Duration{measurement.counter_receive});
      ASSERT_GT(measurement.counter_receive, last_counter_receive);
      ASSERT_TRUE(measured_requests.insert(measurement.counter_send).second);
      last_counter_receive = measurement.counter_receive;
      interleaved_count += residence_time > 1us ? 1 : 0;
    }
  }
  EXPECT_GT(interleaved_count, 1'000U);
}

TEST_F(InterleavedModeTest, SimultaneousClientsGetDistinctReceiveTimestamps) {
  std::set<NtpTimestamp> receive_timestamps;
  // Origin 0 is a basic request, whose reply is not stored.
  for (NtpTimestamp origin = 0; origin < 4; ++origin) {
    counter = 0;
    const NtpPacket request =
        edit_packet(make_request(), [&](NtpHeader& header) { header.origin = origin; });
    EXPECT_TRUE(receive_timestamps.insert(get_header(answer_request(request)).receive).second);
  }
}

TEST_F(InterleavedModeTest, TransmitTimestampNeverEqualsAStoredReceiveTimestamp) {
  for (int iteration = 0; iteration < 100; ++iteration) {
    // This basic client returns each transmit timestamp as its origin, as in RFC 5905.
    client = ClientAssociation();
    const NtpTimestamp transmit = get_header(answer_request(make_request())).transmit;
    ASSERT_NE(table.insert_reply(transmit, transmit), transmit);
    const NtpPacket request =
        edit_packet(make_request(), [&](NtpHeader& header) { header.origin = transmit; });
    EXPECT_EQ(get_header(answer_request(request)).origin, get_header(request).transmit);
  }
}

TEST(InterleavedTableTest, ReturnsEachTimestampOnceAndEvictsTheOldest) {
  InterleavedTable table(4);
  for (NtpTimestamp receive = 11; receive <= 51; receive += 10) {
    EXPECT_EQ(table.insert_reply(receive, receive + 1), receive);
  }
  EXPECT_EQ(table.take_transmit_timestamp(11), std::nullopt);
  EXPECT_EQ(table.take_transmit_timestamp(21), 22U);
  table.update_transmit_timestamp(21, 23);
  EXPECT_EQ(table.take_transmit_timestamp(21), std::nullopt);
}

TEST_F(InterleavedModeTest, MeasuresEveryReplyWhileRequestsOverlap) {
  enter_interleaved_mode();
  NtpPacket outstanding_reply = answer_and_timestamp(make_request());
  for (int index = 0; index < 20; ++index) {
    const NtpPacket next_reply = answer_and_timestamp(make_request());
    EXPECT_EQ(deliver_reply(std::exchange(outstanding_reply, next_reply)).status, kMeasured);
  }
}

TEST(InterleavedTableTest, QuarterFullTableKeepsSlowClientsBesideFastOnes) {
  constexpr std::size_t kClientCount = 2'048;
  InterleavedTable table(4 * kClientCount);
  std::mt19937_64 generator(1);
  NtpTimestamp now = NtpTimestamp{1} << 60;
  const auto insert_reply = [&] {
    now += 100 + generator() % 100'000;
    return table.insert_reply(now, now + 2);
  };
  // Clients that have left fill the table.
  for (std::size_t index = 0; index < 8 * kClientCount; ++index) {
    std::ignore = insert_reply();
  }
  std::vector<NtpTimestamp> origins(kClientCount);
  std::ranges::generate(origins, insert_reply);
  for (int round = 0; round < 16; ++round) {
    for (NtpTimestamp& origin : std::span(origins).first(kClientCount / 2)) {
      ASSERT_TRUE(table.take_transmit_timestamp(origin));
      origin = insert_reply();
    }
  }
  for (const NtpTimestamp origin : origins) {
    ASSERT_TRUE(table.take_transmit_timestamp(origin));
  }
}

TEST_F(InterleavedModeTest, DuplicatedReplyIsNotCompletedWithTheServersTimestamp) {
  enter_interleaved_mode();
  const NtpPacket reply = answer_and_timestamp(make_request());
  ASSERT_EQ(deliver_reply(reply).status, kMeasured);
  ASSERT_EQ(deliver_reply(reply).status, kDuplicate);
  const Measurement measurement = poll_server().measurement;
  EXPECT_EQ(measurement.server_transmit, reading.transmit);
}

TEST_F(InterleavedModeTest, LateDuplicateInvalidatesTheCompletedExchangeAndSuspendsTheMode) {
  enter_interleaved_mode();
  const NtpPacket reply = answer_and_timestamp(make_request());
  ASSERT_EQ(deliver_reply(reply).status, kMeasured);
  const Measurement completed = poll_server().measurement;
  ASSERT_EQ(deliver_reply(reply).status, kDuplicate);
  EXPECT_EQ(client.take_suspect_counter(), completed.counter_send);
  for (std::uint64_t index = 0; index < ClientAssociation::kDuplicationRequestCount; ++index) {
    const Measurement measurement = poll_server().measurement;
    ASSERT_EQ(measurement.request_index, client.get_request_count());
  }
  EXPECT_NE(get_header(make_request()).origin, 0U);
}

TEST_F(InterleavedModeTest, DuplicateCountsOnlyWithAValidMac) {
  client = ClientAssociation({.key = keys[0], .use_interleaved_mode = true});
  enter_interleaved_mode();
  const NtpPacket request = make_request();
  const NtpPacket reply = answer_and_timestamp(request);
  ASSERT_EQ(deliver_reply(reply).status, kMeasured);
  EXPECT_EQ(deliver_reply(edit_packet(reply, [](NtpHeader& header) { ++header.receive; })).status,
            kAuthenticationFailed);
  EXPECT_EQ(deliver_reply(reply).status, kDuplicate);
  EXPECT_EQ(get_header(make_request()).origin, 0U);
  EXPECT_FALSE(client.has_duplicated_requests());
  EXPECT_EQ(deliver_reply(answer_request(request)).status, kDuplicate);
  EXPECT_TRUE(client.has_duplicated_requests());
}

TEST_F(InterleavedModeTest, ReferenceAgeIsThatOfTheCompletedExchange) {
  constexpr std::uint64_t kPollIntervalTicks = 8'000'000'000;
  enter_interleaved_mode();
  for (int index = 0; index < 2; ++index) {
    counter += kPollIntervalTicks;
    EXPECT_EQ(poll_server().measurement.reference_age_s, 0);
  }
  for (const int expected_age_s : {0, 24, 32}) {
    counter += kPollIntervalTicks;
    const NtpPacket reply =
        edit_packet(answer_and_timestamp(make_request()),
                    [](NtpHeader& header) { header.reference = to_ntp_timestamp(kStartTime); });
    EXPECT_EQ(deliver_reply(reply).measurement.reference_age_s, expected_age_s);
  }
}

TEST_F(InterleavedModeTest, ReferenceIdIsThatOfTheCompletedExchange) {
  enter_interleaved_mode();
  const std::uint32_t old_id = poll_server().measurement.reference_id;
  for (const std::uint32_t expected_id : {old_id, make_reference_id("NEW")}) {
    const NtpPacket reply =
        edit_packet(answer_and_timestamp(make_request()),
                    [](NtpHeader& header) { header.reference_id = make_reference_id("NEW"); });
    EXPECT_EQ(deliver_reply(reply).measurement.reference_id, expected_id);
  }
}

TEST_F(InterleavedModeTest, ReplyDoesNotCompleteAnExchangeOfAnotherStratum) {
  enter_interleaved_mode();
  for (const ReplyStatus expected_status : {kDeferred, kMeasured}) {
    const NtpPacket reply = edit_packet(answer_and_timestamp(make_request()),
                                        [](NtpHeader& header) { ++header.stratum; });
    EXPECT_EQ(deliver_reply(reply).status, expected_status);
  }
}

TEST(InterleavedTableTest, FirstKernelTimestampOfAReplyCounts) {
  InterleavedTable table(16);
  const NtpTimestamp receive = table.insert_reply(100, 200);
  table.update_transmit_timestamp(receive, 300);
  table.update_transmit_timestamp(receive, 400);
  EXPECT_NE(table.insert_reply(100, 500), receive);
  EXPECT_EQ(table.take_transmit_timestamp(receive), 300U);
}

}  // namespace
}  // namespace curlew
