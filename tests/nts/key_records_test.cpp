#include "nts/key_records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace curlew {
namespace {

using namespace std::string_literals;

const std::string kProtocolRecord = "\x80\x01\0\x02\0\0"s;
const std::string kAlgorithmRecord = "\x80\x04\0\x02\0\x0f"s;
const std::string kCookieRecord = "\0\x05\0\x04xyzw"s;
const std::string kEndRecord = "\x80\0\0\0"s;
const std::string kRequiredRecords = kProtocolRecord + kAlgorithmRecord + kCookieRecord;

TEST(KeyRecordsTest, RequestOffersNtpv4WithAesSiv) {
  EXPECT_EQ(view_as_text(encode_key_request()), kProtocolRecord + kAlgorithmRecord + kEndRecord);
}

TEST(KeyRecordsTest, ResponseIsCompleteOnlyWithItsEndRecord) {
  const std::string text = kRequiredRecords + "\x80\x06\0\x03ntp"s + "\x80\x07\0\x02\x01\x02"s +
                           "\x40\0\0\x01?"s + kCookieRecord + kEndRecord;
  for (std::size_t size = 0; size < text.size(); ++size) {
    EXPECT_FALSE(decode_key_response(view_as_bytes(text).first(size)).value());
  }
  const KeyResponse response =
      decode_key_response(view_as_bytes(text)).value().value_or(KeyResponse{});
  EXPECT_EQ(response.cookies, std::vector(2, Bytes{'x', 'y', 'z', 'w'}));
  EXPECT_EQ(response.ntp_host, "ntp");
  EXPECT_EQ(response.ntp_port, 0x0102);
}

TEST(KeyRecordsTest, ErrorNamesTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\x80\x02\0\x02\0\x01"s, "bad request"},
      {"\x80\x03\0\x02\0\x09"s, "warning 9"},
      {"\x80\x01\0\0"s, "does not offer NTPv4"},
      {"\x80\x04\0\x02\0\x1e"s, "does not offer AEAD_AES_SIV_CMAC_256"},
      {kProtocolRecord + kAlgorithmRecord, "lacks"},
      {kProtocolRecord + kCookieRecord, "lacks"},
      {kRequiredRecords + kProtocolRecord, "two records of type 1"},
      {kRequiredRecords + "\x80\x63\0\0"s, "unknown type 99"},
      {kRequiredRecords + "\0\x05\0\0"s, "got 0"},
      {kRequiredRecords + "\0\x05\x02\x01"s + std::string(513, 'x'), "got 513"},
      {kRequiredRecords + "\0\x06\0\x03x\ny"s, "invalid NTP server name"},
      {kRequiredRecords + "\0\x07\0\x02\0\0"s, "invalid NTP port"}};
  for (const auto& [records, expected_cause] : cases) {
    const auto result = decode_key_response(view_as_bytes(records + kEndRecord));
    ASSERT_FALSE(result) << expected_cause;
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected_cause));
  }
}

}  // namespace
}  // namespace curlew
