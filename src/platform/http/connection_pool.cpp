#include "platform/http/connection_pool.h"

namespace curlew {

Result<HttpServer*> ConnectionPool::find_server(std::string_view url) {
  const std::string_view key = get_url_origin(url);
  if (const auto known = servers_.find(key); known != servers_.end()) {
    return &known->second;
  }
  auto origin = parse_http_origin(key);
  if (!origin) {
    return make_failure("{}", origin.error().message);
  }
  return &servers_.try_emplace(std::string(key), std::move(*origin), completions_).first->second;
}

Result<HttpConnection*> ConnectionPool::acquire_connection(HttpServer& server,
                                                           SteadyTime request_time,
                                                           SteadyTime now) {
  if (!server.idle_connections.empty()) {
    if (HttpConnection* const connection = server.idle_connections.back();
        now - connection->release_time <= kMaxIdleDuration) {
      server.idle_connections.pop_back();
      busy_.splice(busy_.end(), idle_, connection->position);
      return connection;
    }
    close_idle_connections(server);
  }
  CURLEW_ASSIGN_OR_RETURN(auto addresses, server.addresses.get_addresses(request_time, now));
  if (addresses.empty()) {
    return nullptr;
  }
  TlsSession session;
  if (server.origin.is_https) {
    CURLEW_ASSIGN_OR_RETURN(session, tls_context_.create_session(server.origin.name.host));
  }
  HttpConnection& connection = busy_.emplace_back();
  connection.server = &server;
  connection.position = std::prev(busy_.end());
  connection.socket.emplace(std::move(addresses), std::move(session), epoll_, &connection);
  return &connection;
}

void ConnectionPool::release_connection(HttpConnection& connection, SteadyTime now) {
  connection.transfer = nullptr;
  connection.is_reused = true;
  connection.release_time = now;
  connection.server->idle_connections.push_back(&connection);
  idle_.splice(idle_.end(), busy_, connection.position);
  if (idle_.size() > max_idle_count_) {
    close_connection(idle_.front());
  }
}

void ConnectionPool::close_connection(HttpConnection& connection) {
  const bool is_idle = std::erase(connection.server->idle_connections, &connection) != 0;
  closed_.splice(closed_.end(), is_idle ? idle_ : busy_, connection.position);
  connection.transfer = nullptr;
  connection.socket.reset();
}

void ConnectionPool::close_idle_connections(HttpServer& server) {
  while (!server.idle_connections.empty()) {
    close_connection(*server.idle_connections.back());
  }
}

}  // namespace curlew
