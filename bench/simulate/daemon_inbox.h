#pragma once

#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "bench/simulate/host_network.h"
#include "bench/simulate/nic_timestamper.h"
#include "bench/simulate/ptp_network.h"
#include "host/host.h"

namespace curlew {

/// Passes NTP replies and PTP results to one Host, with the timestamps that the kernel or the NIC
/// would give them. While the daemon cannot run, it buffers them as its sockets would.
class DaemonInbox {
 public:
  /// `host` must outlive the inbox.
  DaemonInbox(Host& host, const sim::Scenario& scenario, std::size_t host_index);

  /// Call when the daemon sends an NTP request.
  void record_request(HostInstant now) {
    if (nic_) {
      nic_->record_request(now);
    }
  }

  void receive_reply(const IncomingReply& reply, HostInstant now, bool is_daemon_running);
  void receive_ptp_result(PtpDelivery delivery, HostInstant now, bool is_daemon_running);

  void deliver_buffered_events(HostInstant now);

 private:
  void deliver_reply(const IncomingReply& reply, CounterTicks receive_counter, HostInstant now);
  void deliver_ptp_result(const PtpDelivery& delivery, CounterTicks receive_counter,
                          HostInstant now);

  Host& host_;
  /// Null without hardware timestamps.
  std::unique_ptr<NicTimestamper> nic_;
  /// Each element has its receive timestamp.
  std::vector<std::pair<IncomingReply, CounterTicks>> buffered_replies_;
  std::vector<std::pair<PtpDelivery, CounterTicks>> buffered_ptp_results_;
};

}  // namespace curlew
