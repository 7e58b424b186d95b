#include "ntp/packet.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>

#include "ntp/authenticator.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr UnixTime kEraRollover = std::chrono::sys_days{2036y / 2 / 7} + 6h + 28min + 16s;

TEST(TimestampTest, EncodesTheUnixEpoch) {
  EXPECT_EQ(to_ntp_timestamp(UnixTime{500ms}), 0x83aa'7e80'8000'0000U);
}

TEST(TimestampTest, RoundTripsEveryTimeFrom1970To2106) {
  std::mt19937_64 generator(1);
  std::uniform_int_distribution<std::int64_t> distribution(0, Duration{UINT32_MAX * 1s}.count());
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const UnixTime time{Duration{distribution(generator)}};
    ASSERT_EQ(from_ntp_timestamp(to_ntp_timestamp(time)), time);
  }
}

TEST(TimestampTest, IsContinuousAndNonzeroAcrossTheEraRollover) {
  EXPECT_EQ(to_ntp_timestamp(kEraRollover + 1s), NtpTimestamp{1} << 32);
  for (const Duration offset : {-1ns, 0ns, 1ns}) {
    EXPECT_NE(to_ntp_timestamp(kEraRollover + offset), 0U);
    EXPECT_EQ(from_ntp_timestamp(to_ntp_timestamp(kEraRollover + offset)), kEraRollover + offset);
  }
}

TEST(TimestampTest, ShortFormatRoundsUpAndSaturates) {
  EXPECT_EQ(to_ntp_short(0ns), 0U);
  EXPECT_EQ(to_ntp_short(1us), 1U);
  EXPECT_EQ(from_ntp_short(1), 15'259ns);
  EXPECT_EQ(to_ntp_short(-1s), 0U);
  EXPECT_EQ(to_ntp_short(Duration::max()), 0xffff'0000U);
}

TEST(PacketTest, DecodesAndEncodesEachFieldAtItsOffset) {
  Bytes bytes(kNtpHeaderSize);
  std::iota(bytes.begin(), bytes.end(), 0);
  bytes[0] = 0b01'100'100;
  bytes[3] = 0xe7;
  const NtpHeader expected{.leap = LeapIndicator::kInsertSecond,
                           .mode = NtpMode::kServer,
                           .stratum = 1,
                           .poll_log2 = 2,
                           .precision_log2 = -25,
                           .root_delay = 0x0405'0607,
                           .root_dispersion = 0x0809'0a0b,
                           .reference_id = 0x0c0d'0e0f,
                           .reference = 0x1011'1213'1415'1617,
                           .origin = 0x1819'1a1b'1c1d'1e1f,
                           .receive = 0x2021'2223'2425'2627,
                           .transmit = 0x2829'2a2b'2c2d'2e2f};
  EXPECT_EQ(decode_header(bytes), expected);

  NtpPacket packet;
  encode_header(expected, packet);
  EXPECT_TRUE(std::ranges::equal(packet.get_bytes(), bytes));
  EXPECT_EQ(decode_header(ByteView(bytes).first(kNtpHeaderSize - 1)), std::nullopt);
}

TEST(PacketTest, FindsTheMacAfterExtensionFields) {
  Bytes bytes(kNtpHeaderSize + 28 + kNtpMacSize);
  std::uint8_t& field_size = bytes[kNtpHeaderSize + 3];
  field_size = 28;
  EXPECT_EQ(decode_trailer(bytes).value().mac.size(), kNtpMacSize);
  field_size = 48;
  EXPECT_TRUE(decode_trailer(bytes).value().mac.empty());
  for (const int invalid_size : {0, 12, 30, 52}) {
    field_size = static_cast<std::uint8_t>(invalid_size);
    EXPECT_FALSE(decode_trailer(bytes).has_value()) << invalid_size;
  }
}

class AuthenticatorTest : public testing::Test {
 protected:
  AuthenticatorTest() {
    encode_header({}, packet);
    authenticator.sign_packet(packet);
  }

  Authenticator authenticator{{7, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}};
  NtpPacket packet;
};

TEST_F(AuthenticatorTest, ComputesTheSameMacAsChrony) {
  const Bytes expected{0,    0,    0,    7,    0xba, 0x9c, 0xc6, 0x28, 0xed, 0x8a,
                       0x37, 0x92, 0xe6, 0x3d, 0xd8, 0x8f, 0x14, 0x30, 0xed, 0x67};
  EXPECT_TRUE(std::ranges::equal(packet.get_bytes().subspan(kNtpHeaderSize), expected));
  EXPECT_TRUE(authenticator.verify_packet(packet.get_bytes()));
}

TEST_F(AuthenticatorTest, RejectsEverySingleBitChange) {
  for (std::size_t bit_index = 0; bit_index < 8 * packet.size; ++bit_index) {
    NtpPacket modified = packet;
    modified.storage[bit_index / 8] ^= static_cast<std::uint8_t>(1U << bit_index % 8);
    EXPECT_FALSE(authenticator.verify_packet(modified.get_bytes())) << bit_index;
  }
}

}  // namespace
}  // namespace curlew
