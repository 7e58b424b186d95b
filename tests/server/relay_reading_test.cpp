#include "server/relay_reading.h"

#include <gtest/gtest.h>

#include <random>

#include "client/segment_builder.h"
#include "ntp/interleaved_table.h"
#include "ntp/local_reference.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kCounterKey = 0x1234'5678'9abc'def1;
constexpr std::int64_t kStartTimeNs = 1'800'000'000'000'000'000;

/// A publication on a 1 GHz counter whose true time is kStartTimeNs plus the counter.
Publication make_publication(std::uint64_t counter, std::int64_t half_width_ns) {
  const std::int64_t time_ns = kStartTimeNs + static_cast<std::int64_t>(counter);
  return {.counter = counter,
          .time_ns = time_ns,
          .earliest_ns = time_ns - half_width_ns,
          .latest_ns = time_ns + half_width_ns,
          .min_rate_ppb = -1000,
          .max_rate_ppb = 1000,
          .fresh_until_counter = counter + 3'000'000'000,
          .relay_state = RelayState{}};
}

Segment to_segment(const Publication& publication) {
  return build_segment({.counter = publication.counter}, publication, 1);
}

ReferenceReading read_at_start(const Publication& publication) {
  return make_relay_reading(to_segment(publication), kCounterKey,
                            {publication.counter, publication.counter});
}

bool is_unsynchronized(const ReferenceReading& reading) {
  return reading.leap == LeapIndicator::kUnsynchronized && reading.stratum == 0;
}

/// One client of a relay's responder, which always asks for an interleaved reply.
class RelayReplyTest : public testing::Test {
 protected:
  struct Reply {
    UnixTime receive;
    UnixTime transmit;
    Duration coarse_distance;
    Duration fine_distance;
    bool is_interleaved;
  };

  Reply request_reply(const ReferenceReading& reading) {
    NtpPacket request;
    encode_header({.origin = origin, .receive = 1, .transmit = 2}, request);
    append_fine_root_distance(kUnknownFineRootDistance, request);
    NtpPacket packet;
    EXPECT_TRUE(is_answered(responder.answer_request(request.get_bytes(), reading, packet)));
    const NtpHeader header = decode_header(packet.get_bytes()).value();
    const ByteView field = decode_trailer(packet.get_bytes()).value().fine_root_field;
    origin = header.receive;
    return {from_ntp_timestamp(header.receive), from_ntp_timestamp(header.transmit),
            from_ntp_short(header.root_dispersion),
            from_ntp_fine_short(decode_fine_root_distance(field).root_dispersion),
            header.origin == 1};
  }

  InterleavedTable table{1 << 14};
  ServerResponder responder{{}, &table};
  NtpTimestamp origin = 0;
};

// True time may be anywhere in the proved interval, so both of its ends must be within reach.
TEST_F(RelayReplyTest, BothTimestampsCoverTheProvedInterval) {
  std::mt19937_64 random(1);
  const auto draw = [&](std::int64_t max) {
    return std::uniform_int_distribution<std::int64_t>(0, max >> random() % 12)(random);
  };
  const auto get_proved_interval = [](const Publication& input, std::uint64_t counter) {
    const auto age = static_cast<double>(counter - input.counter);
    const auto get_rise_ns = [&](double rate_ppb) {
      return std::llround(age / (1 + rate_ppb * 1e-9));
    };
    return std::array{input.earliest_ns - input.proof_margin_ns +
                          get_rise_ns(input.max_rate_ppb + input.proof_margin_ppb),
                      input.latest_ns + input.proof_margin_ns +
                          get_rise_ns(input.min_rate_ppb - input.proof_margin_ppb)};
  };
  const auto get_distance = [](UnixTime time, const auto& ends) {
    const std::int64_t time_ns = time.time_since_epoch().count();
    return Duration{std::max<std::int64_t>(time_ns - ends[0], ends[1] - time_ns)};
  };
  std::array<long long, 2> stored_interval{};
  int interleaved_count = 0;
  int unsynchronized_count = 0;
  for (std::uint64_t index = 1; index <= 20'000; ++index) {
    Publication input = make_publication(index * 10'000'000'000, 0);
    input.earliest_ns -= draw(1'500'000);
    input.latest_ns += draw(1'500'000);
    input.relay_state->rests_on_declaration = random() % 16 == 0;
    if (random() % 4 == 0) {
      input.route_compensated = true;
      input.proof_margin_ns = draw(3'000'000);
      input.proof_margin_ppb = static_cast<double>(draw(2000));
    }
    const Segment segment = to_segment(input);
    const std::uint64_t receive_counter = input.counter + draw(5'000'000'000);
    const std::uint64_t transmit_counter = receive_counter + draw(1'000'000'000);
    const ReferenceReading reading =
        make_relay_reading(segment, kCounterKey, {receive_counter, transmit_counter});
    if (is_unsynchronized(reading)) {
      ++unsynchronized_count;
      continue;
    }
    ASSERT_LE(reading.root_dispersion, 1ms + 2ns);
    const Reply reply = request_reply(reading);
    const auto transmit_interval = get_proved_interval(input, transmit_counter);
    const Duration needed_distance = std::max(
        get_distance(reply.receive, get_proved_interval(input, receive_counter)),
        get_distance(reply.transmit, reply.is_interleaved ? stored_interval : transmit_interval));
    ASSERT_GE(reply.fine_distance, needed_distance) << index;
    ASSERT_GE(reply.coarse_distance, needed_distance) << index;
    interleaved_count += reply.is_interleaved ? 1 : 0;

    stored_interval = transmit_interval;
    const std::uint64_t departure_counter = transmit_counter + 10 + draw(1'000'000'000);
    if (const ReferenceReading departure =
            make_relay_reading(segment, kCounterKey, {departure_counter, departure_counter});
        !is_unsynchronized(departure)) {
      table.update_transmit_timestamp(origin, departure);
      stored_interval = get_proved_interval(input, departure_counter);
    }
  }
  EXPECT_GT(interleaved_count, 10'000);
  EXPECT_GT(unsynchronized_count, 500);
}

TEST_F(RelayReplyTest, DistanceCoversTheShiftOfEqualReceiveTimestamps) {
  const ReferenceReading reading = read_at_start(make_publication(1000, 0));
  Reply reply{};
  for (int count = 0; count < 1000; ++count) {
    origin = 4;
    reply = request_reply(reading);
    ASSERT_GE(reply.fine_distance, reply.receive - reading.receive);
  }
  EXPECT_GT(reply.receive - reading.receive, 400ns);
}

TEST_F(RelayReplyTest, DeclaredTimestampIsNotSentWithoutTheDeclaredFlag) {
  Publication declared = make_publication(1000, 100);
  declared.relay_state->rests_on_declaration = true;
  request_reply(read_at_start(declared));
  request_reply(read_at_start(declared));
  EXPECT_FALSE(request_reply(read_at_start(make_publication(2000, 100))).is_interleaved);
  EXPECT_TRUE(request_reply(read_at_start(make_publication(3000, 100))).is_interleaved);
}

TEST_F(RelayReplyTest, EarlierDepartureDoesNotReplaceTheTransmitTimestamp) {
  request_reply(read_at_start(make_publication(1000, 100)));
  const ReferenceReading reading = read_at_start(make_publication(9000, 100));
  request_reply(reading);
  table.update_transmit_timestamp(origin, read_at_start(make_publication(8000, 100)));
  EXPECT_EQ(request_reply(read_at_start(make_publication(20'000, 100))).transmit, reading.transmit);
}

TEST(RelayReadingTest, DistanceIsTheProvedBoundWithoutSlack) {
  const ReferenceReading reading = read_at_start(make_publication(1000, 20'000));
  EXPECT_EQ(reading.transmit.time_since_epoch().count(), kStartTimeNs + 1000);
  EXPECT_LE(reading.root_dispersion, 20us + 5ns);
  EXPECT_EQ(decode_relay_identity(reading.stratum, reading.reference_id),
            RelayIdentity{.tag = get_relay_tag(kCounterKey)});
}

TEST(RelayReadingTest, CarriedAnswerWithAWideProofIsUnsynchronized) {
  Publication input = make_publication(1000, 20'000);
  input.route_compensated = true;
  input.proof_margin_ns = 3'000'000;
  ASSERT_TRUE(evaluate_segment(to_segment(input), 1000).has_time());
  EXPECT_TRUE(is_unsynchronized(read_at_start(input)));
}

TEST(RelayReadingTest, SegmentOfAnOrdinaryHostIsNotServed) {
  Publication input = make_publication(1000, 20'000);
  input.relay_state.reset();
  EXPECT_TRUE(is_unsynchronized(read_at_start(input)));
  EXPECT_TRUE(is_unsynchronized(make_relay_reading(ClockPage{}, {})));
}

TEST(RelayReadingTest, RequestFromBeforeTheSegmentIsReceivedAtItsStart) {
  const ReferenceReading reading =
      make_relay_reading(to_segment(make_publication(1000, 100)), kCounterKey, {500, 2000});
  EXPECT_EQ(reading.receive.time_since_epoch().count(), kStartTimeNs + 1000);
}

TEST(RelayReadingTest, UntraceableTimeIsALocalReference) {
  Publication input = make_publication(1000, 100);
  for (const bool is_untraceable : {false, true}) {
    input.is_untraceable = is_untraceable;
    const ReferenceReading reading = read_at_start(input);
    EXPECT_EQ(is_local_reference(reading.stratum, reading.reference_id), is_untraceable);
  }
}

}  // namespace
}  // namespace curlew
