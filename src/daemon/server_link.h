#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "daemon/daemon_status.h"
#include "daemon/flow_sockets.h"
#include "daemon/hardware_clock.h"
#include "daemon/server_lookup.h"
#include "daemon/silence_detector.h"
#include "nts/client_pool.h"

namespace curlew {

/// What the links of one daemon share.
struct LinkEnvironment {
  Log& log;
  CompletionQueue& completions;
  std::function<Result<std::unique_ptr<ClientTransport>>(const SocketAddress&,
                                                         const TransportOptions&)>
      open_transport;
  Resolver resolver;
  /// Required if a server has `nts`.
  NtsClientPool* nts_clients = nullptr;
  /// Required if a server has `phc`.
  std::function<std::unique_ptr<HardwareClock>(const PhcPaths&)> open_hardware_clock;
};

/// The lookups and sockets of one configured server. The host selects the address. When that goes
/// silent, the link resolves the name again, replaces its sockets, and asks for the next address.
/// Only the destructor blocks, for a running lookup or read of a hardware clock.
class ServerLink {
 public:
  /// Longer than the negotiation with a PTP server, and than a short loss of its lock.
  static constexpr Duration kUnusableSourceTimeout = std::chrono::seconds{15};

  /// Starts the first lookup. `environment` must outlive the link.
  ServerLink(const ServerConfig& config, const TransportOptions& options,
             LinkEnvironment& environment);

  [[nodiscard]] ServerLookup& get_lookup() { return lookup_; }
  /// Returns nullptr unless the source is a hardware clock.
  [[nodiscard]] ClockReader* get_clock_reader() const { return clock_reader_.get(); }
  /// Returns whether a completion that refers to this link has yet to run.
  [[nodiscard]] bool is_pending() const {
    return lookup_.is_pending() || (clock_reader_ && clock_reader_->is_pending());
  }

  /// Returns whether the host must hear of an address failure or a redirect.
  [[nodiscard]] bool needs_address_update() const {
    return has_address_failed_ || has_new_redirect_;
  }
  /// Returns, once, whether the address in use is silent or has no route.
  [[nodiscard]] bool take_address_failure() { return std::exchange(has_address_failed_, false); }
  /// `address` is numeric, and one of `address_count` that the host knows for the server. It may be
  /// from an earlier link or process. While it is empty, requests are dropped.
  void set_address(const std::string& address, std::size_t address_count = 1);
  /// Call it every few seconds. A PTP server that keeps sending messages without a usable time
  /// counts as silent after kUnusableSourceTimeout.
  void review_source(bool is_usable, SteadyTime now);
  /// `target` is the redirect of a server that is not polled, or empty.
  void set_unpolled_redirect(const std::string& target);
  /// Call it every few seconds. Asks the key server whether that redirect still holds.
  void check_unpolled_redirect(SteadyTime now);

  /// Drops the request while the server has no NTS keys.
  void send_request(FlowId flow_id, ByteView request, SteadyTime now);

  Duration append_poll_entries(SteadyTime now, std::vector<pollfd>& entries) {
    return sockets_.append_poll_entries(now, entries);
  }
  /// Reads one packet from the socket of a poll entry. Withholds the replies from the target of a
  /// new NTS redirect until the next set_address(), because another server may have the same one.
  [[nodiscard]] std::optional<ReceivedReply> receive_reply(int descriptor);
  /// Reports that this packet was a valid reply, which shows that the address works.
  void record_exchange();
  /// Reports that the next request is the follow-up to this packet.
  void prepare_follow_up() { sockets_.prepare_follow_up(); }

  /// Returns the reference ID of this host's address, as the server sees it; zero on loopback.
  [[nodiscard]] std::uint32_t get_own_reference_id() const { return own_reference_id_; }
  [[nodiscard]] LinkStatus get_status() const;

 private:
  struct PreviousSockets {
    SocketAddress address;
    SocketAddress nts_destination;
    FlowSockets sockets;
  };

  void switch_sockets(const std::optional<SocketAddress>& next_address);
  /// Resolves the name again, and asks for the next address.
  void fail_address();
  /// Asks for the next address, and returns false if all have been tried since the last timeout.
  [[nodiscard]] bool record_unroutable_address();
  /// Returns the destination of the next request, or std::nullopt if it must be dropped.
  [[nodiscard]] std::optional<SocketAddress> prepare_request(SteadyTime now);
  [[nodiscard]] Result<std::unique_ptr<ClientTransport>> open_transport(
      const SocketAddress& destination);

  LinkEnvironment& environment_;
  TransportOptions options_;
  std::optional<SocketAddress> address_;
  std::string address_text_;
  std::optional<NtsSettings> nts_settings_;
  /// Set if `nts_settings_` and `address_` are.
  std::shared_ptr<NtsClient> nts_client_;
  /// The peer of the sockets, which the key server selects.
  SocketAddress nts_destination_;
  FlowSockets sockets_;
  /// They stay open, and unread, until another address has a socket. If none can get one, the host
  /// returns to their address.
  std::optional<PreviousSockets> previous_sockets_;
  /// The first message from a PTP server since review_source() last found it usable.
  std::optional<SteadyTime> first_unusable_time_;
  std::uint32_t own_reference_id_ = 0;
  HardwareTimestampUse hardware_timestamps_;
  SilenceDetector silence_detector_;
  bool has_address_failed_ = false;
  bool has_new_redirect_ = false;
  std::string unpolled_redirect_;
  SteadyTime next_redirect_check_;
  std::size_t address_count_ = 0;
  /// Addresses for which no socket could be opened, since the last timeout.
  std::size_t unroutable_count_ = 0;
  /// After a port conflict, no request is sent until this time.
  SteadyTime resume_time_;
  std::unique_ptr<ClockReader> clock_reader_;
  ErrorTracker socket_error_;
  ErrorTracker nts_error_;
  ServerLookup lookup_;
};

}  // namespace curlew
