#pragma once

#include <map>
#include <string>
#include <vector>

#include "ntp/packet.h"
#include "ptp/message.h"

// Peers of the sources in src/ptp, without I/O. Each `now` is UTC as the mock's clock has it, so a
// caller makes a liar by passing a wrong one.
namespace curlew {

/// A caller may change any member between two calls.
struct MockPtpState {
  std::uint8_t domain = 0;
  std::uint64_t clock_identity = 0x0011'22ff'fe33'4455;
  /// 6 is locked, 7 is in holdover, and 248 is free-running.
  std::uint8_t clock_class = 6;
  /// 100 ns.
  std::uint8_t clock_accuracy = 0x21;
  /// If false, timestamps are UTC, as those of ptp4l with software timestamps.
  bool is_tai = true;
  bool is_utc_offset_valid = true;
  /// The caller changes it at a leap second, where `now` steps.
  std::int16_t utc_offset_s = 37;
  LeapIndicator leap = LeapIndicator::kNone;
  /// Added to all timestamps: -37 s gives UTC that is announced as TAI.
  Duration time_scale_error{};

  // For MockPtpServer.
  bool is_two_step = true;
  bool refuses_grants = false;
  /// It refuses a shorter interval.
  std::int8_t min_log_interval = -7;
  std::uint32_t max_grant_duration_s = 300;
  /// The correction field of each Sync and Delay_Resp, in units of 2^-16 ns.
  std::int64_t correction = 0;

  // For MockPtp4l.
  PortProperties port{
      .state = PortProperties::kSlaveState, .timestamping = 1, .interface_name = "mock0"};
  Duration master_offset{20};
  /// The time since its last Sync message.
  Duration sync_age = std::chrono::milliseconds{100};

  [[nodiscard]] Duration get_timestamp(UnixTime now) const;
  [[nodiscard]] Grandmaster get_grandmaster() const;
};

/// A server's side of the negotiated unicast with one client. Like ptp4u, it answers a Delay_Req
/// only under a grant.
class MockPtpServer {
 public:
  /// Returns the replies to any bytes that arrive at `now`.
  [[nodiscard]] std::vector<Bytes> handle_message(ByteView bytes, UnixTime now);

  /// Returns the time from `now` until handle_timer() is due, or std::nullopt without a grant.
  [[nodiscard]] std::optional<Duration> get_timer_delay(UnixTime now) const;
  /// Returns the Announce, Sync and Follow_Up messages that are due. None may depart before `now`.
  [[nodiscard]] std::vector<Bytes> handle_timer(UnixTime now);

  /// Forgets all grants and sequence IDs.
  void restart_server() { grants_.clear(); }
  /// Ends all grants, and returns the messages that say so.
  [[nodiscard]] std::vector<Bytes> cancel_grants();

  MockPtpState state;

 private:
  struct Grant {
    Duration interval{};
    /// It counts messages, so that a step of `now` does not end it.
    std::int64_t remaining_count = 0;
    UnixTime last_message_time;
    std::uint16_t sequence_id = 0;
  };

  [[nodiscard]] Bytes encode_message(PtpMessage message) const;

  std::map<PtpMessageType, Grant> grants_;
  PortIdentity client_;
};

/// The management socket of a ptp4l with one port, and the hardware clock that it disciplines.
class MockPtp4l {
 public:
  [[nodiscard]] std::vector<Bytes> handle_message(ByteView bytes, UnixTime now) const;

  /// Returns PhcReading::clock_time.
  [[nodiscard]] Duration get_clock_time(UnixTime now) const { return state.get_timestamp(now); }

  MockPtpState state;
};

}  // namespace curlew
