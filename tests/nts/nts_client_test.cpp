#include "nts/nts_client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace curlew
