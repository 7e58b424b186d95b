#include "nts/key_records.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace curlew {
namespace {

using namespace std::string_literals;

const std::string protocol_record = "\x80\x01\0\x02\0\0"s;
const std::string algorithm_record = "\x80\x04\0\x02\0\x0f"s;
const std::string cookie_record = "\0\x05\0\x04xyzw"s;
const std::string end_record = "\x80\0\0\0"s;
const std::string required_records = protocol_record + algorithm_record + cookie_record;

TEST(KeyRecordsTest, RequestOffersNtpv4WithAesSiv) {
  EXPECT_EQ(view_as_text(encode_key_request()), protocol_record + algorithm_record + end_record);
}

TEST(KeyRecordsTest, ResponseIsCompleteOnlyWithItsEndRecord) {
  const std::string text = required_records + "\x80\x06\0\x03ntp"s + "\x80\x07\0\x02\x01\x02"s +
                           "\x40\0\0\x01?"s + cookie_record + end_record;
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
      {protocol_record + algorithm_record, "lacks"},
      {protocol_record + cookie_record, "lacks"},
      {required_records + protocol_record, "two records of type 1"},
      {required_records + "\x80\x63\0\0"s, "unknown type 99"},
      {required_records + "\0\x05\0\0"s, "got 0"},
      {required_records + "\0\x05\x02\x01"s + std::string(513, 'x'), "got 513"},
      {required_records + "\0\x06\0\x03x\ny"s, "invalid NTP server name"},
      {required_records + "\0\x07\0\x02\0\0"s, "invalid NTP port"}};
  for (const auto& [records, expected_cause] : cases) {
    const auto result = decode_key_response(view_as_bytes(records + end_record));
    ASSERT_FALSE(result) << expected_cause;
    EXPECT_THAT(result.error().message, testing::HasSubstr(expected_cause));
  }
}

}  // namespace
}  // namespace curlew
