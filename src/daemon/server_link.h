#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "daemon/client_transport.h"
#include "daemon/daemon_status.h"
#include "daemon/log.h"
#include "daemon/silence_detector.h"

namespace curlew {

/// What the links of one daemon share.
struct LinkEnvironment {
  Log& log;
  CompletionQueue& completions;
  std::function<Result<std::unique_ptr<ClientTransport>>(const SocketAddress&)> open_transport;
  /// Receives the known addresses of the server, from a completion, before the link uses one.
  std::function<void(std::size_t server_index, const std::vector<SocketAddress>&)> handle_addresses;
  /// These two run on a worker.
  std::function<Result<std::vector<SocketAddress>>(const HostAndPort&)> resolve_name =
      resolve_addresses;
  std::function<std::vector<SocketAddress>(const SocketAddress&)> find_aliases = resolve_aliases;
};

/// The socket of one configured server. When the server goes silent, the link tries
/// its next address and resolves its name again. Each address keeps its source port, which selects
/// the route under ECMP. Only the destructor blocks, for a running lookup.
class ServerLink {
 public:
  /// Starts the first lookup. `environment` must outlive the link.
  ServerLink(std::size_t server_index, const ServerConfig& config, LinkEnvironment& environment);

  /// Reports the known addresses under a new index and resolves the name again. Without an index,
  /// the server has been removed, and the link reports nothing more.
  void reassign_index(std::optional<std::size_t> server_index);

  /// Drops the request until the name has resolved, and briefly while its aliases are unknown.
  void send_request(ByteView request, SteadyTime now);
  /// Reports a valid reply, which shows that the address works.
  void record_exchange();

  /// Returns the socket while a reply is outstanding, and -1 otherwise, so unsolicited packets stay
  /// queued until the next request. Any other call or completion may change the result.
  [[nodiscard]] int get_awaited_descriptor() const;
  [[nodiscard]] std::optional<ReceivedReply> receive_reply();

  /// Returns the reference ID of this host's address, as the server sees it; zero on loopback.
  [[nodiscard]] std::uint32_t get_own_reference_id() const { return own_reference_id_; }
  /// Returns the numeric address in use, or an empty string until the name resolves.
  [[nodiscard]] const std::string& get_address_text() const { return address_text_; }

  [[nodiscard]] LinkStatus get_status() const;
  [[nodiscard]] Worker& get_worker() { return resolver_; }

 private:
  void start_lookup();
  void post_lookup_result(Result<std::vector<SocketAddress>> addresses);
  void finish_lookup(const Result<std::vector<SocketAddress>>& addresses);
  void start_alias_lookup();
  void report_addresses();
  void select_address(std::size_t address_index);
  [[nodiscard]] Result<> select_transport(const SocketAddress& address);

  std::optional<std::size_t> server_index_;
  HostAndPort name_;
  LinkEnvironment& environment_;
  std::vector<SocketAddress> addresses_;
  /// The IPv4 address of a server that is listed by its IPv6 address. It is never polled.
  std::optional<SocketAddress> alias_;
  bool is_alias_lookup_pending_ = false;
  std::optional<SteadyTime> first_request_time_;
  SteadyTime last_alias_retry_time_;
  std::size_t address_index_ = 0;
  std::string address_text_;
  /// By address text.
  std::map<std::string, std::unique_ptr<ClientTransport>> transports_;
  ClientTransport* transport_ = nullptr;
  std::uint32_t own_reference_id_ = 0;
  SilenceDetector silence_detector_;
  bool is_reply_outstanding_ = false;
  bool is_lookup_pending_ = false;
  ErrorTracker lookup_error_;
  ErrorTracker socket_error_;
  /// One for each link, so that a slow name does not delay the others.
  Worker resolver_;
};

}  // namespace curlew
