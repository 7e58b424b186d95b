#pragma once

#include <set>

#include "ptp/ptp_source.h"

namespace curlew {

/// A PTP hardware clock. Each poll asks ptp4l for its state, and reads the clock only if all the
/// responses to that poll show it locked. The read is an exchange whose delay is its bracket.
class PhcSource final : public PtpSource {
 public:
  explicit PhcSource(const PtpSettings& settings) : PtpSource(settings) {}

  [[nodiscard]] PtpActions start_poll(std::uint64_t counter_send, CounterTime now,
                                      NonceSource& nonce_source) override;
  void discard_requests() override;
  [[nodiscard]] std::string describe_problem(CounterTime /*now*/) const override {
    return problem_;
  }

 private:
  struct Poll {
    std::uint64_t counter_send = 0;
    CounterTime start_time;
    std::set<ManagementId> responses;
    Grandmaster grandmaster;
    ServoStatus servo;
    /// The port that follows a master, or else the last one.
    PortProperties port;
    bool is_read_requested = false;
  };

  [[nodiscard]] ReplyStatus handle_message(const PtpMessage& message, const Arrival& arrival,
                                           PtpActions& actions) override;
  [[nodiscard]] ReplyStatus handle_reading(const PhcReading& reading, PtpActions& actions) override;
  [[nodiscard]] std::string describe_undisciplined_port(const Poll& poll) const;
  [[nodiscard]] std::string describe_unusable_reading(const Poll& poll,
                                                      const PhcReading& reading) const;

  /// Of `request_count_`, until its reading arrives.
  std::optional<Poll> poll_;
  std::string problem_;
};

}  // namespace curlew
