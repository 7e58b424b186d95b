#pragma once

#include <list>
#include <unordered_map>

#include "platform/http/address_cache.h"
#include "platform/http/client_socket.h"
#include "platform/http/http_url.h"

namespace curlew {

struct HttpServer;
struct HttpTransfer;

struct HttpConnection {
  HttpServer* server = nullptr;
  std::optional<ClientSocket> socket;  ///< Empty once it is closed.
  HttpTransfer* transfer = nullptr;    ///< Null while it is idle.
  bool is_open = false;                ///< The handshake has finished.
  bool is_reused = false;
  bool has_server_closed = false;
  SteadyTime release_time;
  std::list<HttpConnection>::iterator position;
};

struct HttpServer {
  HttpServer(HttpOrigin parsed_origin, std::shared_ptr<CompletionQueue> completions)
      : origin(std::move(parsed_origin)), addresses(origin.name, std::move(completions)) {}

  HttpOrigin origin;
  AddressCache addresses;
  std::vector<HttpConnection*> idle_connections;
};

/// The connections of one HttpClient. No operation scans those of other servers. Not thread-safe.
class ConnectionPool {
 public:
  /// A firewall may have dropped the state of a connection that has been idle for longer.
  static constexpr std::chrono::minutes kMaxIdleDuration{2};

  /// Each event that a connection adds to `epoll` has its address.
  ConnectionPool(TlsContext tls_context, std::size_t max_idle_count, int epoll,
                 std::shared_ptr<CompletionQueue> completions)
      : tls_context_(std::move(tls_context)),
        max_idle_count_(max_idle_count),
        epoll_(epoll),
        completions_(std::move(completions)) {}

  [[nodiscard]] Result<HttpServer*> find_server(std::string_view url);

  /// Returns an idle connection or a new one, or null while the server's addresses are awaited.
  [[nodiscard]] Result<HttpConnection*> acquire_connection(HttpServer& server,
                                                           SteadyTime request_time, SteadyTime now);
  /// Keeps `connection` for another request.
  void release_connection(HttpConnection& connection, SteadyTime now);
  /// The object stays valid until delete_closed_connections(), because an event may still name it.
  void close_connection(HttpConnection& connection);
  void close_idle_connections(HttpServer& server);
  void delete_closed_connections() { closed_.clear(); }

 private:
  struct TextHash : std::hash<std::string_view> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): the standard's name.
  };

  TlsContext tls_context_;
  std::size_t max_idle_count_;
  int epoll_;
  std::shared_ptr<CompletionQueue> completions_;
  std::unordered_map<std::string, HttpServer, TextHash, std::equal_to<>> servers_;
  std::list<HttpConnection> busy_;
  std::list<HttpConnection> idle_;  ///< The least recently used one is first.
  std::list<HttpConnection> closed_;
};

}  // namespace curlew
