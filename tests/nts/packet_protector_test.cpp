#include "nts/packet_protector.h"

#include <gtest/gtest.h>

#include <set>

#include "nts_fixture.h"

namespace curlew {
namespace {

using Verdict = PacketProtector::Verdict;

class PacketProtectorTest : public testing::Test {
 protected:
  Bytes make_request() { return protector_.protect_request(encode_test_packet({})); }
  Verdict verify_reply(ByteView reply) { return protector_.verify_reply(reply).verdict; }

  PacketProtector protector_{make_test_session()};
  TestNtsServer server_;
};

TEST_F(PacketProtectorTest, BothDirectionsKeepTheHeaderAndTheFineRootDistance) {
  const Bytes request = make_request();
  const NtsFields fields = NtsCipher(make_test_session().request_key).open_packet(request);
  EXPECT_TRUE(fields.is_authentic);
  EXPECT_EQ(fields.plain_packet, encode_test_packet({}));
  EXPECT_EQ(protector_.verify_reply(server_.answer_request(request)).plain_packet,
            make_plain_reply());
}

TEST_F(PacketProtectorTest, RejectsEachAlteredOrTruncatedReply) {
  const Bytes reply = server_.answer_request(make_request());
  for (std::size_t index = 0; index < reply.size(); ++index) {
    EXPECT_EQ(verify_reply(ByteView(reply).first(index)), Verdict::kRejected) << index;
    for (int bit = 0; bit < 8; ++bit) {
      Bytes altered = reply;
      altered[index] ^= static_cast<std::uint8_t>(1 << bit);
      EXPECT_EQ(verify_reply(altered), Verdict::kRejected) << index << " " << bit;
    }
  }
  EXPECT_EQ(verify_reply(reply), Verdict::kAuthentic);
}

TEST_F(PacketProtectorTest, RejectsReplayedAndReflectedPackets) {
  const Bytes request = make_request();
  const Bytes reply = server_.answer_request(request);
  EXPECT_EQ(verify_reply(request), Verdict::kRejected);
  EXPECT_EQ(verify_reply(reply), Verdict::kAuthentic);
  EXPECT_EQ(verify_reply(reply), Verdict::kRejected);
}

TEST_F(PacketProtectorTest, IgnoresFineRootDistanceAfterTheAuthenticator) {
  const Bytes plain_reply = make_plain_reply();
  const Bytes header(plain_reply.begin(), plain_reply.begin() + kNtpHeaderSize);
  Bytes reply = server_.answer_request(make_request(), header);
  ByteWriter(reply).write_bytes(ByteView(plain_reply).subspan(kNtpHeaderSize));
  EXPECT_EQ(protector_.verify_reply(reply).plain_packet, header);
}

TEST_F(PacketProtectorTest, NakCountsOnlyForAnOutstandingRequest) {
  const Bytes request = make_request();
  EXPECT_EQ(verify_reply(TestNtsServer::make_nak(request)), Verdict::kNak);
  EXPECT_EQ(verify_reply(server_.answer_request(request)), Verdict::kAuthentic);
  EXPECT_EQ(verify_reply(TestNtsServer::make_nak(request)), Verdict::kRejected);
}

TEST_F(PacketProtectorTest, OverlappingRequestsNeedNoPlaceholderAndReuseNoCookie) {
  std::set<int> cookie_numbers;
  for (int round = 0; round < 20; ++round) {
    for (const Bytes& request : {make_request(), make_request(), make_request()}) {
      EXPECT_TRUE(
          cookie_numbers.insert(find_fields(request, NtsFieldType::kCookie).at(0)[0]).second);
      EXPECT_TRUE(find_fields(request, NtsFieldType::kCookiePlaceholder).empty());
      EXPECT_EQ(verify_reply(server_.answer_request(request)), Verdict::kAuthentic);
    }
  }
}

TEST_F(PacketProtectorTest, RefillsTheCookiesAfterAnOutage) {
  const std::size_t request_size = make_request().size();
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(make_request().size(), request_size);
  }
  std::set<int> cookie_numbers;
  for (std::size_t index = 0; index < kNtsCookieCount; ++index) {
    const Bytes request = make_request();
    EXPECT_TRUE(cookie_numbers.insert(find_fields(request, NtsFieldType::kCookie).at(0)[0]).second);
    EXPECT_EQ(verify_reply(server_.answer_request(request)), Verdict::kAuthentic);
  }
  EXPECT_EQ(protector_.get_session().cookies.size(), kNtsCookieCount);
  EXPECT_EQ(make_request().size(), request_size);
}

}  // namespace
}  // namespace curlew
