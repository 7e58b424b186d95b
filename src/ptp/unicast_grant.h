#pragma once

#include <cmath>
#include <cstdint>
#include <optional>

#include "ptp/message.h"

namespace curlew {

[[nodiscard]] inline Duration decode_log_interval(int log_interval) {
  return round_to_duration(std::ldexp(1e9, log_interval));
}

/// Obtains and renews a server's grant of one message type.
class UnicastGrant {
 public:
  /// Outlasts two of the longest poll intervals after a renewal is due, and limits what a server
  /// sends to a client that has stopped.
  static constexpr std::uint32_t kRequestedDurationS = 120;

  /// After a refusal, it doubles the requested interval, up to `max_log_interval`.
  UnicastGrant(PtpMessageType message_type, std::int8_t log_interval, std::int8_t max_log_interval);

  /// Returns the request that is due, if any. `are_messages_missing` shows that the server may have
  /// forgotten the grant, as in a restart.
  [[nodiscard]] std::optional<UnicastTlv> make_request(CounterTime now, bool are_messages_missing);

  /// `tlv` is a grant or a cancellation of this message type.
  void handle_tlv(const UnicastTlv& tlv, CounterTime now);

  [[nodiscard]] PtpMessageType get_message_type() const { return message_type_; }
  [[nodiscard]] bool is_active(CounterTime now) const { return now < expiry_; }
  /// Whether the server has refused every interval, and granted none since.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  [[nodiscard]] bool has_preferred_interval() const {
    return log_interval_ <= preferred_log_interval_;
  }
  [[nodiscard]] Duration get_interval() const { return decode_log_interval(log_interval_); }
  /// Returns the time without a message after which they count as missing.
  [[nodiscard]] Duration get_receipt_timeout() const;

 private:
  PtpMessageType message_type_;
  std::int8_t preferred_log_interval_;
  std::int8_t max_log_interval_;
  std::int8_t log_interval_;
  bool is_refused_ = false;
  /// Set while a request has no answer.
  std::optional<CounterTime> request_time_;
  CounterTime expiry_ = CounterTime::min();
  CounterTime renewal_time_ = CounterTime::min();
  CounterTime earliest_request_time_ = CounterTime::min();
};

}  // namespace curlew
