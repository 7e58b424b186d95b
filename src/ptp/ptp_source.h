#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "ntp/client_association.h"
#include "ptp/message.h"
#include "ptp/ptp_settings.h"

namespace curlew {

/// Asks for one read of a hardware clock.
struct PhcRequest {
  std::uint64_t request_index = 0;
  /// The interface whose clock ptp4l disciplines; empty without ptp4l. The read must fail if that
  /// is another clock.
  std::string interface_name;
};

/// The result of a PhcRequest. Counter values are in the caller's ticks.
struct PhcReading {
  std::uint64_t request_index = 0;
  /// The clock showed `clock_time`, on its own time scale, between the two counter values.
  std::uint64_t counter_before = 0;
  Duration clock_time{};
  std::uint64_t counter_after = 0;
  /// The device's own limit on its error, if it has one.
  std::optional<Duration> error_bound;
  /// If it is not empty, the read has failed.
  std::string error;
};

/// What the caller does after an event of a PtpSource.
struct PtpActions {
  /// To be sent in this order.
  std::vector<Bytes> messages;
  std::optional<PhcRequest> clock_request;
  /// For a poll, the request that it started. Otherwise the request that has got its reply.
  std::optional<std::uint64_t> request_index;
  /// Oldest first. Their times are UTC, and `root_distance` is only the error that the source
  /// admits.
  std::vector<Measurement> measurements;
  /// Whether the source of `measurements` could have announced a leap second.
  bool can_deny_leap_second = false;
  /// Earlier measurements from this counter value on are invalid.
  std::optional<std::uint64_t> suspect_counter;
  ReplyStatus status = ReplyStatus::kDeferred;
};

/// The protocol state of a PTP server or a PTP hardware clock. It gives a measurement only with
/// evidence that its grandmaster was locked at that time. The caller schedules polls. Does no I/O,
/// and is not thread-safe. `now` is the counter in nominal nanoseconds.
class PtpSource {
 public:
  virtual ~PtpSource() = default;

  /// `counter_send` must be read before the messages are sent.
  [[nodiscard]] virtual PtpActions start_poll(std::uint64_t counter_send, CounterTime now,
                                              NonceSource& nonce_source) = 0;

  /// Accepts any bytes. The counters are as in ClientAssociation::process_reply(), and
  /// `receive_time` is `counter_receive` on the scale of `now`.
  [[nodiscard]] PtpActions process_packet(ByteView bytes, std::uint64_t counter_receive,
                                          std::optional<std::uint64_t> counter_send,
                                          CounterTime receive_time, CounterTime now);

  [[nodiscard]] PtpActions process_reading(const PhcReading& reading);

  /// Rejects the results of all earlier requests, and forgets the evidence of lock.
  virtual void discard_requests() = 0;

  /// Returns why the source gives no measurement, or an empty string if no cause is known.
  [[nodiscard]] virtual std::string describe_problem(CounterTime now) const = 0;

  /// Whether the caller may poll more often than once in each poll interval.
  [[nodiscard]] virtual bool allows_fast_polls() const { return false; }

  /// Returns the shortest mean time between two events with measurements, however fast the polls.
  [[nodiscard]] virtual Duration get_min_measurement_interval() const { return {}; }

  /// The latest known one.
  [[nodiscard]] const std::optional<Grandmaster>& get_grandmaster() const { return grandmaster_; }
  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] const ReplyCounts& get_reply_counts() const { return reply_counts_; }

 protected:
  struct Arrival {
    std::uint64_t counter_receive = 0;
    std::optional<std::uint64_t> counter_send;
    CounterTime receive_time;
    CounterTime now;
  };

  explicit PtpSource(const PtpSettings& settings) : settings_(settings) {}

  /// `message` has the configured domain.
  [[nodiscard]] virtual ReplyStatus handle_message(const PtpMessage& message,
                                                   const Arrival& arrival, PtpActions& actions) = 0;
  [[nodiscard]] virtual ReplyStatus handle_reading(const PhcReading& /*reading*/,
                                                   PtpActions& /*actions*/) {
    return ReplyStatus::kUnknownOrigin;
  }

  /// Draws the port's identity at the first call. It is random, so that neither a reply to an
  /// earlier process nor a blind forgery matches a request.
  void initialize_identity(NonceSource& nonce_source);
  [[nodiscard]] Bytes encode_request(PtpMessage message) const;

  /// Extends `actions.measurements` with `exchange`, whose server times are on the time scale of
  /// `grandmaster`. That is at most `max_age` old.
  [[nodiscard]] ReplyStatus add_measurement(Measurement exchange, SourceKind kind,
                                            const Grandmaster& grandmaster, Duration max_age,
                                            PtpActions& actions);

  PtpSettings settings_;
  PortIdentity identity_;
  std::optional<Grandmaster> grandmaster_;
  std::uint64_t request_count_ = 0;
  std::uint64_t last_counter_receive_ = 0;

 private:
  void count_replies(const PtpActions& actions);

  ReplyCounts reply_counts_{};
};

/// Returns the reference ID of the measurements of a source of this kind, whose stratum is 1.
[[nodiscard]] constexpr std::uint32_t get_reference_id(SourceKind kind) {
  return make_reference_id(kind == SourceKind::kPhc ? "PHC" : "PTP");
}

/// Returns nullptr for SourceKind::kNtp.
[[nodiscard]] std::unique_ptr<PtpSource> make_ptp_source(SourceKind kind,
                                                         const PtpSettings& settings);

}  // namespace curlew
