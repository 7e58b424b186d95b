#pragma once

#include "apps/curlewctl/survey/path_measurement.h"
#include "daemon/hardware_clock.h"

namespace curlew {

/// Measures one PTP server or hardware clock. `clocks` has a counter in nanoseconds.
class PtpProbe {
 public:
  /// The references must outlive the probe.
  PtpProbe(const DaemonConfig& config, std::size_t server_index, Duration train_interval,
           const TransportClocks& clocks, PathMeasurements& output);

  /// Returns -1 without a socket.
  [[nodiscard]] int get_descriptor() const {
    return transport_ ? transport_->get_descriptor() : -1;
  }
  [[nodiscard]] CounterTime get_deadline() const { return next_train_time_; }

  /// Processes one packet, and starts the train that is due.
  void advance_train();

 private:
  [[nodiscard]] Result<> open_source(const DaemonConfig& config);
  [[nodiscard]] CounterTime read_counter_time() const;
  void start_poll();
  void receive_packet();
  void apply_actions(const PtpActions& actions);

  const ServerConfig& server_;
  std::size_t server_index_;
  Duration train_interval_;
  const TransportClocks& clocks_;
  PathMeasurements& output_;
  std::unique_ptr<PtpSource> source_;
  std::unique_ptr<ClientTransport> transport_;
  std::unique_ptr<HardwareClock> clock_;
  SecureNonceSource nonce_source_;
  CounterTime next_train_time_;
  std::uint32_t train_count_ = 0;
  /// By request index, because an exchange arrives only with the next Announce.
  std::vector<std::uint32_t> request_trains_;
  int remaining_request_count_ = 0;
};

}  // namespace curlew
