// Single messages, in orders that a mock server does not produce.

#include "ptp/unicast_client.h"

#include <gtest/gtest.h>

#include "bench/ptp_mock/mock_ptp.h"
#include "ptp/port_conflict.h"
#include "ptp/time_scale.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using enum PtpMessageType;

class UnicastClientTest : public testing::Test {
 public:
  static constexpr Duration kTai = 1'800'000'037s;

  UnicastClientTest() {
    for (const Bytes& request : client.start_poll(counter, get_now(), nonce_source).messages) {
      identity = decode_ptp_message(request).value().source;
      const Bytes grant = server.handle_message(request, {}).at(0);
      std::ignore = client.process_packet(grant, counter, {}, get_now(), get_now());
    }
    std::ignore = receive_announce(100, 6);
    start_request();
  }

  [[nodiscard]] CounterTime get_now() const { return CounterTime{Duration(counter)}; }

  void start_request() {
    request_counter = counter += 1000;
    sequence_id = static_cast<std::uint16_t>(
        client.start_poll(counter, get_now(), nonce_source).request_index.value());
  }

  PtpActions receive_message(PtpMessage message, std::optional<std::uint64_t> counter_send = {}) {
    counter += 1000;
    if (message.source == PortIdentity{}) {
      message.source = {server.state.clock_identity, 1};
    }
    return client.process_packet(encode_ptp_message(message), counter, counter_send, get_now(),
                                 get_now());
  }

  PtpActions receive_announce(std::uint16_t id, std::uint8_t clock_class) {
    server.state.clock_class = clock_class;
    return receive_message(
        {.type = kAnnounce, .sequence_id = id, .grandmaster = server.state.get_grandmaster()});
  }

  PtpActions receive_response(Duration timestamp = kTai,
                              std::optional<std::uint64_t> counter_send = {}) {
    return receive_message({.type = kDelayResponse,
                            .sequence_id = sequence_id,
                            .timestamp = timestamp,
                            .target = identity},
                           counter_send);
  }

  PtpActions receive_sync(std::uint16_t id) {
    return receive_message({.type = kSync, .sequence_id = id, .timestamp = kTai + 1us});
  }

  /// Returns the measurement that the next locked Announce gives. No other message may give one.
  std::optional<Measurement> confirm_exchange(const PtpActions& last_actions) {
    EXPECT_TRUE(last_actions.measurements.empty());
    const std::vector<Measurement> measurements = receive_announce(++announce_id, 6).measurements;
    EXPECT_LE(measurements.size(), 1U);
    return measurements.empty() ? std::nullopt : std::optional{measurements.front()};
  }

  std::uint16_t announce_id = 100;
  UnicastClient client{{}};
  MockPtpServer server;
  SeededNonceSource nonce_source{1};
  PortIdentity identity;
  std::uint64_t counter = 1'000'000;
  std::uint64_t request_counter = 0;
  std::uint16_t sequence_id = 0;
};

TEST_F(UnicastClientTest, FollowUpMayPrecedeItsSyncAndBothTheDelayResponse) {
  EXPECT_FALSE(confirm_exchange(
      receive_message({.type = kFollowUp, .sequence_id = 7, .timestamp = kTai + 2us})));
  const std::uint64_t sync_counter = counter + 1000;
  // The origin timestamp of a two-step Sync is only an estimate.
  EXPECT_FALSE(confirm_exchange(
      receive_message({.is_two_step = true, .sequence_id = 7, .timestamp = kTai + 1s})));
  const Measurement measurement = confirm_exchange(receive_response()).value();
  EXPECT_EQ(measurement.counter_send, request_counter);
  EXPECT_EQ(measurement.server_receive, UnixTime{kTai - 37s});
  EXPECT_EQ(measurement.server_transmit, UnixTime{kTai - 37s + 2us});
  EXPECT_EQ(measurement.counter_receive, sync_counter);
  EXPECT_FALSE(confirm_exchange(receive_sync(8)));
}

TEST_F(UnicastClientTest, FollowUpOfALaterSyncWithTheSameIdCompletesNothing) {
  std::ignore = receive_response();
  std::ignore = receive_message({.is_two_step = true, .sequence_id = 7});
  counter += 1'100'000'000;
  EXPECT_FALSE(confirm_exchange(
      receive_message({.type = kFollowUp, .sequence_id = 7, .timestamp = kTai + 1s})));
}

// After a restart of the daemon, a server may send one series of Sync messages to each process.
TEST_F(UnicastClientTest, FollowUpBelongsToTheLatestSyncWithItsId) {
  std::ignore = receive_response();
  std::ignore = receive_message({.is_two_step = true, .sequence_id = 7});
  counter += 50'000'000;
  std::ignore = receive_message({.is_two_step = true, .sequence_id = 7});
  const std::uint64_t sync_counter = counter;
  const PtpActions actions =
      receive_message({.type = kFollowUp, .sequence_id = 7, .timestamp = kTai + 50ms});
  EXPECT_EQ(confirm_exchange(actions).value().counter_receive, sync_counter);
}

TEST_F(UnicastClientTest, BesideASecondSeriesATimestampIsDatedByItsOwnMessage) {
  for (const Duration timestamp : {kTai - 125ms, kTai - 75ms}) {
    std::ignore = receive_message({.type = kFollowUp, .sequence_id = 6, .timestamp = timestamp});
  }
  std::ignore = receive_response();
  // This Sync's Follow_Up and the other series' Sync are lost.
  std::ignore = receive_message({.is_two_step = true, .sequence_id = 7});
  counter += 50'000'000;
  const PtpActions actions =
      receive_message({.type = kFollowUp, .sequence_id = 7, .timestamp = kTai + 50ms});
  const std::uint64_t follow_up_counter = counter;
  EXPECT_EQ(confirm_exchange(actions).value().counter_receive, follow_up_counter);
}

TEST_F(UnicastClientTest, ExchangeHasTheLargerErrorOfTheAnnouncesAroundIt) {
  for (const std::uint8_t accuracy : {std::uint8_t{0x27}, std::uint8_t{0x21}}) {
    start_request();
    std::ignore = receive_response();
    const PtpActions actions = receive_sync(accuracy);
    server.state.clock_accuracy = accuracy;
    EXPECT_EQ(confirm_exchange(actions).value().root_distance, 100us);
  }
}

TEST_F(UnicastClientTest, AnnounceOfAnotherClockOrAfterTheTimeoutConfirmsNothing) {
  std::ignore = receive_response();
  PtpActions actions = receive_sync(1);
  ++server.state.clock_identity;
  EXPECT_FALSE(confirm_exchange(actions));
  start_request();
  std::ignore = receive_response();
  actions = receive_sync(2);
  counter += 3'600'000'000;
  EXPECT_FALSE(confirm_exchange(actions));
}

TEST_F(UnicastClientTest, AnnounceThatWaitedInItsSocketIsNoEvidenceOfLock) {
  const std::uint64_t arrival_counter = counter;
  counter += 30'000'000'000;
  const PtpMessage announce{.type = kAnnounce,
                            .source = {server.state.clock_identity, 1},
                            .sequence_id = ++announce_id,
                            .grandmaster = server.state.get_grandmaster()};
  std::ignore = client.process_packet(encode_ptp_message(announce), arrival_counter, {},
                                      CounterTime{Duration(arrival_counter)}, get_now());
  start_request();
  std::ignore = receive_response();
  EXPECT_FALSE(confirm_exchange(receive_sync(1)));
}

TEST_F(UnicastClientTest, LateRepliesToAnEarlierProcessAreNoPortConflict) {
  PortConflictDetector detector;
  for (const Duration time : {0s, 2s, 4s}) {
    detector.record_reply(encode_ptp_message({.type = kDelayResponse, .target = identity}), time);
  }
  EXPECT_FALSE(detector.has_conflict());
}

TEST_F(UnicastClientTest, RejectsMessagesOfAnotherClientServerOrDomain) {
  const PtpMessage response{
      .type = kDelayResponse, .sequence_id = sequence_id, .timestamp = kTai, .target = identity};
  std::array messages{response, response, response, response, response};
  ++messages[0].target.clock_identity;
  ++messages[1].sequence_id;
  messages[2].source = {1, 1};
  messages[3].domain = 1;
  messages[4].timestamp = {};
  for (const PtpMessage& message : messages) {
    EXPECT_TRUE(is_drop_reason(receive_message(message).status));
  }
  EXPECT_FALSE(confirm_exchange(receive_sync(1)));
  EXPECT_TRUE(confirm_exchange(receive_message(response)));
}

TEST_F(UnicastClientTest, OvertakenAnnounceDoesNotRestoreTheLock) {
  std::ignore = receive_response();
  std::ignore = receive_sync(1);
  EXPECT_TRUE(receive_announce(102, 7).measurements.empty());
  EXPECT_EQ(receive_announce(101, 6).status, ReplyStatus::kDuplicate);
  start_request();
  std::ignore = receive_response();
  // That request met an unlocked server.
  announce_id = 102;
  EXPECT_FALSE(confirm_exchange(receive_sync(2)));
  EXPECT_FALSE(confirm_exchange(receive_sync(3)));
}

// The IDs advance by more than the reorder window, as in a sequence that 1,280 clients share.
TEST_F(UnicastClientTest, LateCopiesNeitherConfirmNorRestoreTheLock) {
  std::ignore = receive_announce(1381, 6);
  std::ignore = receive_response();
  std::ignore = receive_sync(1);
  EXPECT_TRUE(receive_announce(100, 6).measurements.empty());
  std::ignore = receive_announce(2662, 248);
  std::ignore = receive_announce(60'000, 6);
  start_request();
  std::ignore = receive_response();
  std::ignore = receive_sync(2);
  EXPECT_TRUE(receive_announce(61'281, 6).measurements.empty());
}

TEST_F(UnicastClientTest, ProblemNamesMissingFollowUpsUntilOneArrives) {
  for (std::uint16_t id = 1; id <= 5; ++id) {
    counter += 1'000'000'000;
    std::ignore = receive_announce(++announce_id, 6);
    std::ignore = receive_message({.is_two_step = true, .sequence_id = id});
    EXPECT_EQ(client.describe_problem(get_now()).find("Follow_Up") != std::string::npos, id == 5);
  }
  std::ignore = receive_message({.type = kFollowUp, .sequence_id = 5, .timestamp = kTai});
  EXPECT_EQ(client.describe_problem(get_now()), "");
}

TEST_F(UnicastClientTest, LockExpiresWithoutAnnounces) {
  counter += 3'600'000'000;
  start_request();
  std::ignore = receive_response();
  const PtpActions actions = receive_sync(1);
  EXPECT_EQ(client.describe_problem(get_now()), "it has sent no recent Announce message");
  EXPECT_FALSE(confirm_exchange(actions));
}

TEST_F(UnicastClientTest, RequestThatArrivedTwiceInvalidatesItsTransmitTimestamp) {
  std::ignore = receive_response(kTai, request_counter + 500);
  EXPECT_EQ(confirm_exchange(receive_sync(1)).value().counter_send, request_counter + 500);
  EXPECT_FALSE(receive_response().suspect_counter);
  EXPECT_EQ(receive_response(kTai + 1us).suspect_counter, request_counter + 500);
  start_request();
  std::ignore = receive_response(kTai, request_counter + 500);
  EXPECT_EQ(confirm_exchange(receive_sync(2)).value().counter_send, request_counter);
}

TEST_F(UnicastClientTest, AcknowledgesACancellation) {
  const UnicastTlv expected{UnicastTlv::Type::kAcknowledgeCancel, kSync};
  const PtpActions actions =
      receive_message({.type = kSignaling,
                       .target = identity,
                       .unicast_tlvs = {{UnicastTlv::Type::kCancel, kSync}}});
  EXPECT_EQ(decode_ptp_message(actions.messages.at(0)).value().unicast_tlvs.at(0), expected);
}

TEST(PtpMessageTest, EncodesAGrantRequestAsTheStandardLaysItOut) {
  const Bytes expected{0x0C, 2,   0, 54, 5, 0,    4,    0,    0,   0,   0,   0,   0,   0,
                       0,    0,   0, 0,  0, 0,    1,    2,    3,   4,   5,   6,   7,   8,
                       0,    1,   1, 2,  5, 0x7F, 255,  255,  255, 255, 255, 255, 255, 255,
                       255,  255, 0, 4,  0, 6,    0x90, 0xFD, 0,   0,   0,   120};
  const PtpMessage message{.type = kSignaling,
                           .domain = 5,
                           .source = {0x0102'0304'0506'0708, 1},
                           .sequence_id = 0x0102,
                           .unicast_tlvs = {{UnicastTlv::Type::kRequest, kDelayResponse, -3, 120}}};
  EXPECT_EQ(encode_ptp_message(message), expected);
  for (std::size_t size = 0; size < expected.size(); ++size) {
    EXPECT_FALSE(decode_ptp_message(ByteView(expected).first(size)));
  }
  // Version 2.1, and the two bytes of padding of UDP over IPv6.
  Bytes padded = expected;
  padded[1] = 0x12;
  padded.resize(padded.size() + 2);
  EXPECT_EQ(decode_ptp_message(padded), message);
  padded[0] |= 0x10;
  EXPECT_FALSE(decode_ptp_message(padded));
}

TEST(PtpTimeScaleTest, DecodesTheClockAccuracy) {
  for (const auto& [code, expected] :
       std::initializer_list<std::pair<std::uint8_t, Duration>>{{0x20, 25ns},
                                                                {0x21, 100ns},
                                                                {0x22, 250ns},
                                                                {0x23, 1us},
                                                                {0x27, 100us},
                                                                {0x29, 1ms},
                                                                {0x2F, 1s},
                                                                {0x31, 10s},
                                                                {0xFE, 0s}}) {
    EXPECT_EQ(get_announced_error({.clock_accuracy = code}), expected);
  }
}

TEST(PortConflictTest, OnlyLastingRepliesToAnotherClientAreAConflict) {
  const auto make_response = [](std::uint64_t target) {
    return encode_ptp_message({.type = kDelayResponse, .target = {target, 1}});
  };
  PortConflictDetector detector;
  detector.record_reply(make_response(2), 0ms);
  detector.record_reply(make_response(2), 100ms);
  detector.record_reply(make_response(make_client_identity(1).clock_identity), 1s);
  detector.record_reply(encode_ptp_message({.type = kSync}), 2s);
  detector.record_reply(make_response(3), 5min);
  EXPECT_FALSE(detector.has_conflict());
  detector.record_reply(make_response(3), 5min + 1s);
  EXPECT_TRUE(detector.has_conflict());
}

}  // namespace
}  // namespace curlew
