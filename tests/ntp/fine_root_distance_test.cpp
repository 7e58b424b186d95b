#include "ntp/exchange_fixture.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

bool has_field(const NtpPacket& packet) {
  return !decode_trailer(packet.get_bytes()).value().fine_root_field.empty();
}

class FineRootDistanceTest : public ExchangeFixture {
 protected:
  FineRootDistanceTest() {
    reading.root_dispersion = 1us;
    reading.has_fine_root_distance = true;
  }

  /// Returns how many of `request_count` requests a server that drops the field answers.
  int count_plain_exchanges(int request_count) {
    int exchange_count = 0;
    for (int index = 0; index < request_count; ++index) {
      if (const NtpPacket request = make_request(); !has_field(request)) {
        EXPECT_EQ(deliver_reply(answer_request(request)).status, ReplyStatus::kMeasured);
        ++exchange_count;
      }
    }
    return exchange_count;
  }

  ReplyResult deliver_field(FineRootDistance distance) {
    NtpPacket reply = answer_request(make_request());
    encode_header(get_header(reply), reply);
    append_fine_root_distance(distance, reply);
    return deliver_reply(reply);
  }
};

TEST_F(FineRootDistanceTest, HasTheWireFormatOfChrony) {
  Bytes expected{0xF3, 0x23, 0, 28, 0xF5, 0xBE, 0xDD, 0x9A};
  expected.resize(kFineRootFieldSize);
  Bytes expected_request = expected;
  std::fill_n(expected_request.begin() + 8, 8, 0xFF);
  const NtpPacket request = make_request();
  EXPECT_TRUE(std::ranges::equal(request.get_bytes().subspan(kNtpHeaderSize), expected_request));

  // 1 us is 268.4 units of 2^-28 s.
  expected[14] = 269 / 256;
  expected[15] = 269 % 256;
  const NtpPacket reply = answer_request(request);
  EXPECT_TRUE(std::ranges::equal(reply.get_bytes().subspan(kNtpHeaderSize), expected));
}

TEST_F(FineRootDistanceTest, ConversionsRoundUpAndSaturate) {
  for (const Duration duration : {0ns, 1ns, 3ns, 4ns, 15'259ns, 15'999'999'990ns}) {
    const Duration excess = from_ntp_fine_short(to_ntp_fine_short(duration)) - duration;
    EXPECT_GE(excess, 0ns);
    EXPECT_LE(excess, 4ns);
  }
  EXPECT_EQ(to_ntp_fine_short(-1s), 0U);
  EXPECT_EQ(to_ntp_fine_short(Duration::max()), UINT32_MAX);
}

TEST_F(FineRootDistanceTest, ReplacesTheHeaderValueWithMacsAndInInterleavedMode) {
  for (const AssociationSettings& settings :
       {AssociationSettings{}, {.key = keys[0]}, {.key = keys[1], .use_interleaved_mode = true}}) {
    client = ClientAssociation(settings);
    ReplyResult result;
    for (int index = 0; index < 6; ++index) {
      result = run_exchange();
    }
    ASSERT_EQ(result.status, ReplyStatus::kMeasured);
    EXPECT_TRUE(result.measurement.has_fine_root_distance);
    EXPECT_EQ(result.measurement.root_distance, 1'003ns);
  }
}

TEST_F(FineRootDistanceTest, AddsHalfOfTheRootDelay) {
  EXPECT_EQ(
      deliver_field({.root_delay = 1 << 26, .root_dispersion = 1 << 24}).measurement.root_distance,
      125'000us + 62'500us);
}

TEST_F(FineRootDistanceTest, MacCoversTheField) {
  client = ClientAssociation({.key = keys[0]});
  NtpPacket reply = answer_request(make_request());
  reply.storage[kNtpHeaderSize + 15] ^= 1;
  EXPECT_EQ(deliver_reply(reply).status, ReplyStatus::kAuthenticationFailed);
}

TEST_F(FineRootDistanceTest, SaturatedValueOrOtherMagicSelectsTheHeaderValue) {
  EXPECT_EQ(deliver_field({.root_delay = UINT32_MAX}).measurement.root_distance, 15'259ns);

  NtpPacket reply = answer_request(make_request());
  reply.storage[kNtpHeaderSize + 7] ^= 1;
  const Measurement measurement = deliver_reply(reply).measurement;
  EXPECT_FALSE(measurement.has_fine_root_distance);
  EXPECT_EQ(measurement.root_distance, 15'259ns);

  reading.root_dispersion = 100s;
  EXPECT_EQ(run_exchange().status, ReplyStatus::kExcessiveDistance);
}

TEST_F(FineRootDistanceTest, ServerThatIgnoresTheFieldGivesCoarseMeasurements) {
  reading.has_fine_root_distance = false;
  for (int index = 0; index < 20; ++index) {
    const ReplyResult result = run_exchange();
    ASSERT_EQ(result.status, ReplyStatus::kMeasured);
    EXPECT_FALSE(result.measurement.has_fine_root_distance);
  }
}

TEST_F(FineRootDistanceTest, FallsBackAfterADowngradeAndNoticesAnUpgrade) {
  ASSERT_TRUE(run_exchange().measurement.has_fine_root_distance);
  EXPECT_EQ(count_plain_exchanges(6), 1);
  EXPECT_GE(count_plain_exchanges(1'000), 985);
  int request_count = 1;
  while (!run_exchange().measurement.has_fine_root_distance) {
    ASSERT_LE(++request_count, 257);
  }
  EXPECT_TRUE(has_field(make_request()));
}

TEST_F(FineRootDistanceTest, AnOutageCostsAtMostOneFineMeasurement) {
  for (const int lost_count : {1, 4, 5, 6, 1'000, 1'001}) {
    for (int index = 0; index < lost_count; ++index) {
      make_request();
    }
    EXPECT_EQ(run_exchange().status, ReplyStatus::kMeasured);
    EXPECT_TRUE(run_exchange().measurement.has_fine_root_distance) << lost_count;
  }
}

TEST_F(FineRootDistanceTest, EchoedFieldSelectsTheHeaderValue) {
  reading.has_fine_root_distance = false;
  for (const Duration dispersion : {0us, 15us, 610us}) {
    client = ClientAssociation();
    reading.root_dispersion = dispersion;
    NtpPacket buffer = make_request();
    std::ranges::copy(answer_request(buffer).get_bytes(), buffer.storage.begin());
    const Measurement measurement = deliver_reply(buffer).measurement;
    EXPECT_FALSE(measurement.has_fine_root_distance);
    EXPECT_GE(measurement.root_distance, dispersion);
  }
}

TEST_F(FineRootDistanceTest, FieldThatContradictsTheHeaderIsIgnored) {
  reading.root_dispersion = 610us;
  EXPECT_GE(deliver_field({}).measurement.root_distance, 610us);
}

}  // namespace
}  // namespace curlew
