#include "nts/nts_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ntp/exchange_fixture.h"
#include "nts_fixture.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::days;
using testing::HasSubstr;

class NtsClientTest : public testing::Test {
 protected:
  /// Advances the time by 1 s, and returns an empty request if the client has no session.
  Bytes make_request() {
    const NtsSession* const session = client_.prepare_request(now_ += 1s);
    EXPECT_TRUE(client_.get_worker().wait_until_idle(std::chrono::steady_clock::now() + 60s));
    return session != nullptr ? client_.protect_request(encode_test_packet({})) : Bytes{};
  }

  /// Returns the number of accepted replies.
  int run_exchanges(int count, UnixTime server_time = kTestTime) {
    int accepted_count = 0;
    for (; count > 0; --count) {
      if (const Bytes request = make_request(); !request.empty()) {
        const Bytes reply = server_.answer_request(request, make_plain_reply(server_time));
        accepted_count += client_.verify_reply(reply) ? 1 : 0;
      }
    }
    return accepted_count;
  }

  Result<NtsSession> next_session_ = make_test_session();
  int handshake_count_ = 0;
  UnixTime known_past_time_;
  SteadyTime now_;
  TestNtsServer server_;
  NtsClient client_{[this] {
                      ++handshake_count_;
                      return next_session_;
                    },
                    std::nullopt, known_past_time_};
};

TEST_F(NtsClientTest, OneKeyEstablishmentServesAllRequests) {
  EXPECT_EQ(run_exchanges(100), 99);
  EXPECT_EQ(handshake_count_, 1);
  EXPECT_EQ(client_.get_error(), "");
}

TEST_F(NtsClientTest, RedirectKeepsAnAddressThatAnswersAndLeavesASilentOne) {
  next_session_->ntp_address = parse_socket_address("192.0.2.1", 123).value();
  next_session_->ntp_aliases = {"192.0.2.2:123"};
  run_exchanges(2);
  for (int count = 0; count < 13; ++count) {
    make_request();
  }
  EXPECT_EQ(client_.get_session()->ntp_address.to_string(), "192.0.2.2:123");
  run_exchanges(2);
  client_.request_renewal();
  run_exchanges(5);
  EXPECT_EQ(handshake_count_, 3);
  EXPECT_EQ(client_.get_session()->ntp_address.to_string(), "192.0.2.2:123");
  EXPECT_THAT(client_.get_session()->ntp_aliases, testing::ElementsAre("192.0.2.1:123"));
}

TEST_F(NtsClientTest, FailingKeyServerIsRetriedWithBackoff) {
  next_session_ = make_failure("refused");
  EXPECT_EQ(run_exchanges(600), 0);
  EXPECT_EQ(client_.get_error(), "refused");
  EXPECT_THAT(handshake_count_, testing::AllOf(testing::Ge(14), testing::Le(25)));
  next_session_ = make_test_session();
  EXPECT_GT(run_exchanges(64), 0);
  EXPECT_EQ(client_.get_error(), "");
}

TEST_F(NtsClientTest, NakRenewsTheKeysUnlessAValidReplyFollows) {
  run_exchanges(2);
  const Bytes request = make_request();
  EXPECT_FALSE(client_.verify_reply(TestNtsServer::make_nak(request)));
  EXPECT_TRUE(client_.verify_reply(server_.answer_request(request)));
  run_exchanges(5);
  EXPECT_EQ(handshake_count_, 1);

  next_session_ = make_failure("refused");
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(client_.verify_reply(TestNtsServer::make_nak(make_request())));
  }
  EXPECT_EQ(client_.get_error(), "NTS: the server rejects the cookie (NAK); refused");
  EXPECT_EQ(run_exchanges(1), 1) << "the old keys stay in use";
}

TEST_F(NtsClientTest, SilenceRenewsTheKeysAfterItsTimeout) {
  run_exchanges(2);
  for (int index = 0; index < 10; ++index) {
    make_request();
  }
  EXPECT_EQ(handshake_count_, 1);
  make_request();
  EXPECT_EQ(handshake_count_, 2);
}

TEST_F(NtsClientTest, RejectsATimeOutsideTheValidityOfTheCertificate) {
  EXPECT_EQ(run_exchanges(5, kTestTime + days{91}), 0);
  EXPECT_THAT(client_.get_error(), HasSubstr("certificate expired at 2027-04-15T08:00:00"));
  EXPECT_EQ(run_exchanges(5, kTestTime - days{91}), 0);
  EXPECT_THAT(client_.get_error(), HasSubstr("certificate is not valid before 2026-10-17"));
  EXPECT_EQ(run_exchanges(5), 5);
  EXPECT_EQ(client_.get_error(), "");
}

TEST_F(NtsClientTest, ServerCannotBackdateItsExpiredCertificate) {
  run_exchanges(2);
  known_past_time_ = kTestTime + days{91};
  EXPECT_EQ(run_exchanges(20, kTestTime), 0);
  EXPECT_THAT(client_.get_error(), HasSubstr("certificate expired"));
}

TEST_F(NtsClientTest, RenewsTheKeysBeforeTheCertificateExpires) {
  next_session_ = make_test_session(days{10});
  run_exchanges(2);
  EXPECT_EQ(run_exchanges(5, kTestTime + days{4}), 5);
  EXPECT_EQ(handshake_count_, 1);
  next_session_ = make_test_session(days{100});
  EXPECT_EQ(run_exchanges(5, kTestTime + days{9}), 5);
  EXPECT_EQ(run_exchanges(5, kTestTime + days{20}), 5);
  EXPECT_EQ(handshake_count_, 2);
  EXPECT_EQ(run_exchanges(5, kTestTime + days{9} + NtsClient::kMaxSessionAge), 5);
  EXPECT_EQ(handshake_count_, 3);
}

TEST_F(NtsClientTest, KeepsWorkingKeysUntilTheNextCertificateIsValid) {
  next_session_ = make_test_session(days{10});
  run_exchanges(2);
  next_session_->validity = {.not_before = kTestTime + days{10}, .not_after = kTestTime + days{20}};
  for (Duration age = days{4}; age < days{10}; age += 1h) {
    ASSERT_EQ(run_exchanges(3, kTestTime + age), 3) << "after " << age / 1h << " hours";
  }
  EXPECT_THAT(handshake_count_, testing::AllOf(testing::Ge(2), testing::Le(10)));
  EXPECT_GE(run_exchanges(5, kTestTime + days{10} + 1s), 3);
  EXPECT_EQ(client_.get_error(), "");
}

TEST_F(NtsClientTest, RequestedRenewalAcceptsACertificateThatIsNewerThanTheLastReply) {
  run_exchanges(2);
  next_session_->validity.not_before = kTestTime + 1h;
  client_.request_renewal();
  // A duplicate entry sends no requests.
  std::ignore = client_.prepare_request(now_ + 1h);
  ASSERT_TRUE(client_.get_worker().wait_until_idle(SteadyTime::max()));
  EXPECT_EQ(client_.prepare_request(now_ + 1h)->validity.not_before, kTestTime + 1h);
}

TEST_F(NtsClientTest, ReplayedReplyDoesNotEndASilenceOrAddCookies) {
  run_exchanges(2);
  const Bytes reply = server_.answer_request(make_request());
  ASSERT_TRUE(client_.verify_reply(reply));
  for (int index = 0; index < 11; ++index) {
    make_request();
    EXPECT_EQ(decode_header(client_.unwrap_reply(reply)).value().leap,
              LeapIndicator::kUnsynchronized);
    EXPECT_FALSE(client_.is_last_reply_valid());
  }
  EXPECT_EQ(handshake_count_, 2);
  EXPECT_EQ(client_.get_session()->cookies.size(), 1U);
}

/// An interleaved association whose packets pass through an NtsClient.
class NtsDuplicateTest : public ExchangeFixture {
 protected:
  NtsDuplicateTest() {
    client = ClientAssociation({.use_interleaved_mode = true});
    for (int index = 0; index < 3; ++index) {
      deliver_nts_reply(make_replies(1).front());
    }
  }

  /// Returns the replies to `count` copies of the next request.
  std::vector<Bytes> make_replies(std::size_t count) {
    const NtpPacket request = make_request();
    last_request_ = nts_client_.protect_request(request.get_bytes());
    std::vector<Bytes> replies(count);
    for (Bytes& reply : replies) {
      const NtpPacket plain_reply = answer_request(request);
      const ByteView bytes = plain_reply.get_bytes();
      reply = nts_server_.answer_request(last_request_, {bytes.begin(), bytes.end()});
    }
    return replies;
  }

  ReplyStatus deliver_nts_reply(ByteView reply, std::optional<std::uint64_t> counter_send = {}) {
    return client
        .process_reply(nts_client_.unwrap_reply(reply), counter += kStepTicks, counter_send)
        .status;
  }

  bool is_next_request_interleaved() { return get_header(make_request()).origin != 0; }

  UnixTime known_past_time_;
  TestNtsServer nts_server_;
  NtsClient nts_client_{[] {
                          NtsSession session = make_test_session();
                          session.reply_key = {3};
                          return session;
                        },
                        make_test_session(), known_past_time_};
  Bytes last_request_;
};

TEST_F(NtsDuplicateTest, DuplicatedReplyRestartsTheInterleavedSequence) {
  const Bytes reply = make_replies(1).front();
  ASSERT_EQ(deliver_nts_reply(reply), ReplyStatus::kMeasured);
  EXPECT_EQ(deliver_nts_reply(reply), ReplyStatus::kDuplicate);
  EXPECT_FALSE(is_next_request_interleaved());
  EXPECT_FALSE(client.has_duplicated_requests());
}

TEST_F(NtsDuplicateTest, DuplicatedRequestMakesItsTransmitTimestampSuspect) {
  const std::uint64_t counter_send = counter + kStepTicks;
  const std::vector<Bytes> replies = make_replies(2);
  ASSERT_EQ(deliver_nts_reply(replies[0], counter_send + 1), ReplyStatus::kMeasured);
  EXPECT_EQ(deliver_nts_reply(replies[1]), ReplyStatus::kDuplicate);
  EXPECT_EQ(client.take_suspect_counter(), counter_send);
}

TEST_F(NtsDuplicateTest, DuplicateCountsAfterAKeyRenewal) {
  const Bytes reply = make_replies(1).front();
  ASSERT_EQ(deliver_nts_reply(reply), ReplyStatus::kMeasured);
  make_replies(0);
  deliver_nts_reply(TestNtsServer::make_nak(last_request_));
  ASSERT_NE(nts_client_.prepare_request({}), nullptr);
  ASSERT_TRUE(nts_client_.get_worker().wait_until_idle(std::chrono::steady_clock::now() + 60s));
  ASSERT_NE(nts_client_.prepare_request({})->reply_key, make_test_session().reply_key);
  EXPECT_EQ(deliver_nts_reply(reply), ReplyStatus::kDuplicate);
}

TEST_F(NtsDuplicateTest, UnauthenticatedDuplicateHasNoEffect) {
  const Bytes reply = make_replies(1).front();
  ASSERT_EQ(deliver_nts_reply(reply), ReplyStatus::kMeasured);
  for (std::size_t index = 0; index < reply.size(); ++index) {
    Bytes altered = reply;
    altered[index] ^= 1;
    EXPECT_EQ(deliver_nts_reply(altered), ReplyStatus::kAuthenticationFailed);
    EXPECT_EQ(deliver_nts_reply(ByteView(reply).first(index)), ReplyStatus::kAuthenticationFailed);
  }
  EXPECT_TRUE(is_next_request_interleaved());
  EXPECT_FALSE(client.has_duplicated_requests());
}

}  // namespace
}  // namespace curlew
