#include "ntp/exchange_fixture.h"

namespace curlew {
namespace {

class DuplicatedRequestTest : public ExchangeFixture {
 protected:
  /// Returns whether the measurement of a new exchange has the transmit timestamp.
  bool is_timestamp_used() {
    request = make_request();
    const std::uint64_t timestamp = counter + 1;
    reply = answer_request(request);
    const ReplyResult result =
        client.process_reply(reply.get_bytes(), counter += kStepTicks, timestamp);
    EXPECT_EQ(result.status, ReplyStatus::kMeasured);
    return result.measurement.counter_send == timestamp;
  }

  NtpPacket request;
  NtpPacket reply;
};

TEST_F(DuplicatedRequestTest, CopyOfAReplyChangesNothing) {
  EXPECT_TRUE(is_timestamp_used());
  EXPECT_EQ(deliver_reply(reply).status, ReplyStatus::kDuplicate);
  EXPECT_FALSE(client.take_suspect_counter());
  EXPECT_TRUE(is_timestamp_used());
}

TEST_F(DuplicatedRequestTest, CopyOfARequestSuspendsTransmitTimestamps) {
  for (const bool is_first : {true, false}) {
    EXPECT_EQ(is_timestamp_used(), is_first);
    EXPECT_EQ(deliver_reply(answer_request(request)).status, ReplyStatus::kDuplicate);
    EXPECT_EQ(client.take_suspect_counter().has_value(), is_first);
  }
  for (std::uint64_t count = 1; count < ClientAssociation::kDuplicationRequestCount; ++count) {
    ASSERT_FALSE(is_timestamp_used());
  }
  EXPECT_TRUE(is_timestamp_used());
}

}  // namespace
}  // namespace curlew
