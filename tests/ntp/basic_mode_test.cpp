#include <vector>

#include "ntp/exchange_fixture.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using enum ReplyStatus;
using BasicModeTest = ExchangeFixture;

TEST_F(BasicModeTest, FirstReplyGivesAMeasurement) {
  reading = {.root_dispersion = 1us, .leap = LeapIndicator::kInsertSecond, .stratum = 2};
  const auto [status, measurement] = run_exchange();
  ASSERT_EQ(status, kMeasured);
  EXPECT_EQ(measurement.counter_send, 1'000U);
  EXPECT_EQ(measurement.server_receive, kStartTime + 2us);
  EXPECT_EQ(measurement.server_transmit, kStartTime + 3us);
  EXPECT_EQ(measurement.counter_receive, 4'000U);
  EXPECT_EQ(measurement.root_distance, 15'259ns);
  EXPECT_EQ(measurement.leap, LeapIndicator::kInsertSecond);
  EXPECT_EQ(measurement.stratum, 2);
}

TEST_F(BasicModeTest, RequestDisclosesOnlyANonce) {
  const NtpHeader header = get_header(make_request());
  EXPECT_EQ(header, NtpHeader{.transmit = SeededNonceSource(1).generate_nonce()});
}

TEST_F(BasicModeTest, RootDistanceIncludesHalfTheRootDelayAndThePrecision) {
  reading = {.root_dispersion = 1s, .precision_log2 = -3};
  const NtpPacket reply = edit_packet(answer_request(make_request()), [](NtpHeader& header) {
    header.root_delay = to_ntp_short(4s);
  });
  EXPECT_EQ(deliver_reply(reply).measurement.root_distance, 3'125ms);
}

TEST_F(BasicModeTest, ReferenceAgeIsZeroUnlessTheReferenceTimestampIsInThePast) {
  const auto measure_age_s = [this](NtpTimestamp reference) {
    const auto set_reference = [reference](NtpHeader& header) { header.reference = reference; };
    return deliver_reply(edit_packet(answer_request(make_request()), set_reference))
        .measurement.reference_age_s;
  };
  EXPECT_EQ(measure_age_s(to_ntp_timestamp(kStartTime - 1h)), 3'600);
  EXPECT_EQ(measure_age_s(to_ntp_timestamp(kStartTime + 1h)), 0);
  EXPECT_EQ(measure_age_s(0), 0);
}

TEST_F(BasicModeTest, ReferenceTimestampInTheFutureCountsAsNone) {
  for (const Duration lead : {Duration{500ms}, Duration{1h}}) {
    const NtpPacket reply = edit_packet(answer_request(make_request()), [lead](NtpHeader& header) {
      header.reference = to_ntp_timestamp(kStartTime + lead);
    });
    EXPECT_EQ(deliver_reply(reply).measurement.has_reference_timestamp, lead < 1s);
  }
}

TEST_F(BasicModeTest, UsesTheActualTransmitCounter) {
  const NtpPacket first_reply = answer_request(make_request());
  EXPECT_EQ(client.process_reply(first_reply.get_bytes(), 4'000, 1'100).measurement.counter_send,
            1'100U);

  const NtpPacket second_reply = answer_request(make_request());
  EXPECT_EQ(client.process_reply(second_reply.get_bytes(), 8'000, 5'200).measurement.counter_send,
            5'200U);
}

TEST_F(BasicModeTest, MatchesLateRepliesWithinTheWindowOnce) {
  std::vector<NtpPacket> requests(ClientAssociation::kRequestWindowSize + 1);
  std::ranges::generate(requests, [this] { return make_request(); });
  for (std::size_t index = requests.size() - 1; index > 0; --index) {
    const NtpPacket reply = answer_request(requests[index]);
    const auto [status, measurement] = deliver_reply(reply);
    ASSERT_EQ(status, kMeasured);
    EXPECT_EQ(measurement.counter_send, (index + 1) * kStepTicks);
    EXPECT_EQ(deliver_reply(reply).status, kDuplicate);
  }
  EXPECT_EQ(deliver_reply(answer_request(requests.front())).status, kUnknownOrigin);
  EXPECT_EQ(client.get_reply_counts()[static_cast<std::size_t>(kDuplicate)], requests.size() - 1);
}

TEST_F(BasicModeTest, ReceiveCounterNeverDecreases) {
  const NtpPacket first_reply = answer_request(make_request());
  const NtpPacket second_reply = answer_request(make_request());
  EXPECT_EQ(client.process_reply(first_reply.get_bytes(), 9'000).status, kMeasured);
  EXPECT_EQ(client.process_reply(second_reply.get_bytes(), 8'000).measurement.counter_receive,
            9'000U);
}

TEST_F(BasicModeTest, RejectsRepliesFromBeforeACounterReset) {
  EXPECT_EQ(run_exchange().status, kMeasured);
  EXPECT_EQ(run_exchange().status, kMeasured);
  const NtpPacket reply = answer_request(make_request());
  client.discard_requests();
  EXPECT_EQ(deliver_reply(reply).status, kUnknownOrigin);
  counter = 0;
  EXPECT_EQ(run_exchange().measurement.counter_receive, 4'000U);
}

TEST_F(BasicModeTest, NamesTheReasonForEachInvalidReply) {
  const std::pair<HeaderEdit, ReplyStatus> cases[] = {
      {[](NtpHeader& header) { header.mode = NtpMode::kClient; }, kMalformed},
      {[](NtpHeader& header) { header.version = 5; }, kMalformed},
      {[](NtpHeader& header) { header.origin = 0; }, kUnknownOrigin},
      {[](NtpHeader& header) { ++header.origin; }, kUnknownOrigin},
      {[](NtpHeader& header) { header.leap = LeapIndicator::kUnsynchronized; }, kUnsynchronized},
      {[](NtpHeader& header) { header.stratum = 16; }, kUnsynchronized},
      {[](NtpHeader& header) { header.receive = 0; }, kInvalidTimestamp},
      {[](NtpHeader& header) { header.transmit = 0; }, kInvalidTimestamp},
      {[](NtpHeader& header) { header.root_delay = UINT32_MAX; }, kExcessiveDistance},
      {[](NtpHeader& header) { header.root_dispersion = to_ntp_short(16s); }, kExcessiveDistance},
      {[](NtpHeader& header) { header.precision_log2 = 127; }, kExcessiveDistance},
  };
  for (const auto& [edit_header, expected_status] : cases) {
    const NtpPacket reply = edit_packet(answer_request(make_request()), edit_header);
    EXPECT_EQ(deliver_reply(reply).status, expected_status) << client.get_request_count();
  }
  EXPECT_EQ(deliver_reply(NtpPacket{}).status, kMalformed);
  EXPECT_EQ(client.process_reply(answer_request(make_request()).get_bytes(), 0).status,
            kInvalidTimestamp);
}

TEST_F(BasicModeTest, ReportsAKissCodeOnceAndOnlyWithAValidOrigin) {
  for (const auto& [code, expected_status] : {std::pair{"RATE", kKissRate},
                                              {"DENY", kKissDeny},
                                              {"RSTR", kKissDeny},
                                              {"INIT", kUnsynchronized}}) {
    reading = {.leap = LeapIndicator::kUnsynchronized,
               .stratum = 0,
               .reference_id = make_reference_id(code)};
    const NtpPacket reply = answer_request(make_request());
    EXPECT_EQ(deliver_reply(edit_packet(reply, [](NtpHeader& header) { ++header.origin; })).status,
              kUnknownOrigin);
    EXPECT_EQ(deliver_reply(reply).status, expected_status);
    EXPECT_EQ(deliver_reply(reply).status, kDuplicate);
  }
}

TEST_F(BasicModeTest, UnauthenticReplyDoesNotConsumeTheRequest) {
  for (const SymmetricKey& key : keys) {
    client = ClientAssociation({.key = key});
    const NtpPacket reply = answer_request(make_request());
    NtpPacket modified = reply;
    modified.size = kNtpHeaderSize;
    EXPECT_EQ(deliver_reply(modified).status, kAuthenticationFailed);
    modified = reply;
    ++modified.storage[kNtpHeaderSize - 1];
    EXPECT_EQ(deliver_reply(modified).status, kAuthenticationFailed);
    EXPECT_EQ(deliver_reply(reply).status, kMeasured);
  }
}

TEST_F(BasicModeTest, ServerDropsUnknownKeysAndWrongSecrets) {
  for (const SymmetricKey& key : {SymmetricKey{9, keys[0].secret}, {7, keys[1].secret}}) {
    client = ClientAssociation({.key = key});
    EXPECT_EQ(answer_request(make_request()).size, 0U);
    EXPECT_EQ(request_status, RequestStatus::kAuthenticationFailed);
  }
}

TEST_F(BasicModeTest, ServerAnswersOnlyClientModeOfVersions1To4) {
  for (int first_byte = 0; first_byte < 64; ++first_byte) {
    NtpPacket request = make_request();
    request.storage[0] = static_cast<std::uint8_t>(first_byte);
    const int version = first_byte / 8;
    const NtpPacket reply = answer_request(request);
    ASSERT_EQ(is_answered(request_status), first_byte % 8 == 3 && version >= 1 && version <= 4);
    if (is_answered(request_status)) {
      EXPECT_EQ(get_header(reply).version, version);
    }
  }
}

}  // namespace
}  // namespace curlew
