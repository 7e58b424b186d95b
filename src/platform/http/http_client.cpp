#include "platform/http/http_client.h"

#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <latch>
#include <list>
#include <thread>

#include "platform/http/connection_pool.h"
#include "platform/http/http_message.h"

namespace curlew {

/// A request from its start to its callback.
struct HttpTransfer {
  HttpRequest request;
  HttpClient::Callback callback;
  HttpServer* server = nullptr;
  HttpConnection* connection = nullptr;  ///< Null while the server's addresses are awaited.
  std::string unsent_bytes;
  std::optional<HttpResponseParser> parser;
  SteadyTime start_time;
  std::chrono::nanoseconds initial_idle_duration{};
  bool is_active = false;
  std::list<HttpTransfer>::iterator position;
};

namespace {

using std::chrono::steady_clock;

/// A request no longer counts as active once the thread has been idle for this long since its
/// start.
constexpr std::chrono::milliseconds kMaxActiveDuration{20};
constexpr std::chrono::milliseconds kDeadlineCheckInterval{10};
/// For the headers, and for the bodies that are not ranges.
constexpr std::size_t kReceiveBufferSize = 16384;

tl::unexpected<Error> make_timeout_error(const HttpTransfer& transfer) {
  if (transfer.server != nullptr && transfer.connection == nullptr) {
    return make_failure("Timeout was reached in the lookup of {}",
                        transfer.server->origin.name.host);
  }
  const bool is_opening = transfer.connection != nullptr && !transfer.connection->is_open;
  return make_failure("Timeout was reached{}", is_opening ? " before the connection was open" : "");
}

class EpollHttpClient final : public HttpClient {
 public:
  EpollHttpClient(const HttpCredentials& credentials, TlsContext tls_context,
                  std::size_t max_active_count, std::size_t max_idle_connection_count)
      : authorization_header_(format_authorization_header(credentials)),
        max_active_count_(max_active_count),
        // One server may have all the active requests.
        pool_(std::move(tls_context), max_idle_connection_count + max_active_count, epoll_.get(),
              commands_) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, commands_->get_descriptor(), &event) != 0) {
      throw std::system_error(errno, std::generic_category(), "epoll_ctl");
    }
    thread_ = std::jthread([this] { run_loop(); });
  }

  ~EpollHttpClient() override {
    commands_->post_completion([this] { is_cancelled_ = is_stopping_ = true; });
    thread_.join();
  }

  void start_request(HttpRequest request, Callback callback) override {
    std::list<HttpTransfer> node;
    node.push_back({std::move(request), std::move(callback)});
    const std::scoped_lock lock(mutex_);
    wake_thread();
    submitted_.splice(submitted_.end(), node);
  }

  void run_when_ready(std::size_t count, std::function<void(std::size_t)> task) override {
    if (const std::scoped_lock lock(mutex_); count > 0) {
      wake_thread();
      tasks_.push_back({count, std::move(task)});
    }
  }

  void cancel_requests() override {
    commands_->post_completion([this] { is_cancelled_ = true; });
  }

  [[nodiscard]] SteadyTime get_lookup_wait_time() const override { return lookup_wait_time_; }

 private:
  struct RepeatedTask {
    std::size_t count = 0;
    std::function<void(std::size_t)> run;
    std::size_t next_index = 0;
  };

  /// Needs `mutex_`.
  void wake_thread() {
    if (submitted_.empty() && tasks_.empty() && std::this_thread::get_id() != thread_.get_id()) {
      commands_->post_completion([] {});
    }
  }

  void run_loop() {
    ::pthread_setname_np(::pthread_self(), "curlew-http");
    sigset_t signals;
    ::sigfillset(&signals);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    while (true) {
      now_ = steady_clock::now();
      if (is_cancelled_ || now_ >= next_check_time_) {
        check_transfers();
        next_check_time_ = now_ + kDeadlineCheckInterval;
      }
      start_queued_requests();
      if (is_stopping_) {
        return;
      }
      pool_.delete_closed_connections();
      wait_for_events();
    }
  }

  /// Returns whether a request is queued. Without one, it runs tasks until they make one.
  bool prepare_next_request() {
    while (queued_.empty()) {
      std::unique_lock lock(mutex_);
      queued_.swap(submitted_);
      if (!queued_.empty() || tasks_.empty()) {
        break;
      }
      if (RepeatedTask& task = tasks_.front(); task.next_index == task.count) {
        tasks_.pop_front();
      } else {
        // Only this thread removes an element, and appending one moves no other.
        lock.unlock();
        task.run(task.next_index++);
      }
    }
    return !queued_.empty();
  }

  [[nodiscard]] bool has_expired(const HttpTransfer& transfer) const {
    return is_cancelled_ || transfer.request.has_expired(now_);
  }

  [[nodiscard]] tl::unexpected<Error> explain_expiry(const HttpTransfer& transfer) const {
    return is_cancelled_ ? make_failure("the request was cancelled") : make_timeout_error(transfer);
  }

  void check_transfers() {
    for (auto next = running_.begin(); next != running_.end();) {
      check_transfer(*next++);
    }
    if (const std::scoped_lock lock(mutex_); !submitted_.empty()) {
      queued_.splice(queued_.end(), submitted_);
    }
    queued_.remove_if([this](const HttpTransfer& transfer) {
      if (!has_expired(transfer)) {
        return false;
      }
      transfer.callback(explain_expiry(transfer));
      return true;
    });
  }

  void check_transfer(HttpTransfer& transfer) {
    if (idle_duration_ - transfer.initial_idle_duration >= kMaxActiveDuration) {
      active_count_ -= std::exchange(transfer.is_active, false) ? 1 : 0;
    }
    HttpConnection* const connection = transfer.connection;
    if (connection == nullptr && transfer.server->addresses.is_in_first_lookup()) {
      lookup_wait_time_ = now_;
    }
    if (has_expired(transfer)) {
      // After a loss of power, the server's other connections are silent too.
      if (connection != nullptr && !transfer.parser->has_started()) {
        pool_.close_idle_connections(*transfer.server);
        record_address_failure(*connection);
      }
      finish_transfer(transfer, explain_expiry(transfer));
    } else if (connection == nullptr || !connection->socket->get_peer()) {
      advance_transfer(transfer);
    }
  }

  void start_queued_requests() {
    // A request that fails at once stays below the limit, and must not starve the others' events.
    for (std::size_t count = 0; (count < max_active_count_ || is_cancelled_) &&
                                active_count_ < max_active_count_ && prepare_next_request();
         ++count) {
      running_.splice(running_.begin(), queued_, queued_.begin());
      HttpTransfer& transfer = running_.front();
      transfer.position = running_.begin();
      transfer.start_time = now_ = steady_clock::now();
      transfer.initial_idle_duration = idle_duration_;
      transfer.is_active = true;
      ++active_count_;
      if (has_expired(transfer)) {
        finish_transfer(transfer, explain_expiry(transfer));
      } else if (const auto server = pool_.find_server(transfer.request.url); !server) {
        finish_transfer(transfer, tl::unexpected(server.error()));
      } else {
        transfer.server = *server;
        advance_transfer(transfer);
      }
    }
  }

  void wait_for_events() {
    const bool can_start = active_count_ < max_active_count_ && prepare_next_request();
    const SteadyTime start_time = steady_clock::now();
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
        std::max(next_check_time_, start_time) - start_time);
    const int timeout_ms = running_.empty() ? -1 : static_cast<int>(timeout.count());
    std::array<epoll_event, 256> events;
    const int count =
        ::epoll_wait(epoll_.get(), events.data(), events.size(), can_start ? 0 : timeout_ms);
    now_ = steady_clock::now();
    idle_duration_ += now_ - start_time;
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      auto* const connection = static_cast<HttpConnection*>(event.data.ptr);
      if (connection == nullptr) {
        commands_->run_completions();
      } else if (connection->socket) {
        handle_event(*connection, event.events);
      }
    }
  }

  void handle_event(HttpConnection& connection, std::uint32_t events) {
    // Before that, the event may be that of another address's attempt.
    if (connection.is_open && (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) {
      connection.has_server_closed = true;
    }
    if (connection.transfer != nullptr) {
      advance_transfer(*connection.transfer);
    } else if (!check_idle_connection(connection)) {
      pool_.close_connection(connection);
    }
  }

  /// Returns whether it is still usable. Only messages of TLS may arrive between responses.
  bool check_idle_connection(HttpConnection& connection) {
    const auto size = connection.socket->receive_bytes(receive_buffer_);
    return size && !size->has_value();
  }

  static void record_address_failure(const HttpConnection& connection) {
    if (const auto& peer = connection.socket->get_peer()) {
      connection.server->addresses.record_outcome(*peer, true);
    }
  }

  void advance_transfer(HttpTransfer& transfer) {
    Result<> status = continue_exchange(transfer);
    // The server may have closed an idle connection just before the request. All requests are
    // idempotent, and the repetition has a new connection.
    if (!status && transfer.connection != nullptr && transfer.connection->is_reused &&
        !transfer.parser->has_started()) {
      pool_.close_connection(*std::exchange(transfer.connection, nullptr));
      pool_.close_idle_connections(*transfer.server);
      status = continue_exchange(transfer);
    }
    if (!status) {
      if (transfer.connection != nullptr && !transfer.parser->has_started()) {
        record_address_failure(*transfer.connection);
      }
      finish_transfer(transfer, tl::unexpected(std::move(status.error())));
    } else if (transfer.connection != nullptr && transfer.parser->is_complete()) {
      finish_transfer(transfer, transfer.parser->take_response());
    }
  }

  /// Continues until the response is complete, or a call would block.
  Result<> continue_exchange(HttpTransfer& transfer) {
    HttpServer& server = *transfer.server;
    const bool is_starting = transfer.connection == nullptr;
    if (is_starting) {
      CURLEW_ASSIGN_OR_RETURN(transfer.connection,
                              pool_.acquire_connection(server, transfer.start_time, now_));
      if (transfer.connection == nullptr) {
        return {};
      }
      transfer.connection->transfer = &transfer;
      transfer.parser.emplace(transfer.request);
      transfer.unsent_bytes =
          format_http_request(transfer.request, server.origin.authority, authorization_header_);
    }
    HttpConnection& connection = *transfer.connection;
    ClientSocket& socket = *connection.socket;
    if (!connection.is_open) {
      CURLEW_ASSIGN_OR_RETURN(connection.is_open, socket.continue_opening(now_));
      if (!connection.is_open) {
        return {};
      }
      server.addresses.record_outcome(*socket.get_peer(), false);
    }
    if (const Result<> status = send_request(transfer); !status) {
      // A server that rejects the client's certificate sends the reason before it closes.
      CURLEW_RETURN_IF_ERROR(receive_response(transfer));
      return transfer.parser->is_complete() ? Result<>{} : status;
    }
    // On a connection that was idle, the response's first byte causes an event.
    return is_starting && connection.is_reused ? Result<>{} : receive_response(transfer);
  }

  static Result<> send_request(HttpTransfer& transfer) {
    for (std::size_t size = 1; size != 0 && !transfer.unsent_bytes.empty();) {
      CURLEW_ASSIGN_OR_RETURN(size, transfer.connection->socket->send_bytes(transfer.unsent_bytes));
      transfer.unsent_bytes.erase(0, size);
    }
    return {};
  }

  Result<> receive_response(HttpTransfer& transfer) {
    HttpResponseParser& parser = *transfer.parser;
    while (!parser.is_complete()) {
      const std::span<char> direct_buffer = parser.get_direct_buffer();
      const std::span<char> buffer = direct_buffer.empty() ? receive_buffer_ : direct_buffer;
      CURLEW_ASSIGN_OR_RETURN(const auto size, transfer.connection->socket->receive_bytes(buffer));
      if (!size) {
        break;
      }
      CURLEW_RETURN_IF_ERROR(*size == 0 ? parser.finish_input()
                                        : parser.parse_bytes({buffer.data(), *size}));
    }
    return {};
  }

  void finish_transfer(HttpTransfer& transfer, Result<HttpResponse> response) {
    if (HttpConnection* const connection = transfer.connection) {
      if (transfer.parser->is_reusable() && transfer.unsent_bytes.empty() &&
          !connection->has_server_closed &&
          (!connection->socket->has_buffered_bytes() || check_idle_connection(*connection))) {
        pool_.release_connection(*connection, now_);
      } else {
        pool_.close_connection(*connection);
      }
    }
    active_count_ -= transfer.is_active ? 1 : 0;
    const Callback callback = std::move(transfer.callback);
    running_.erase(transfer.position);
    callback(std::move(response));
  }

  const std::string authorization_header_;
  const std::size_t max_active_count_;
  /// A lookup can outlast the client.
  const std::shared_ptr<CompletionQueue> commands_ = std::make_shared<CompletionQueue>();
  std::atomic<SteadyTime> lookup_wait_time_;
  std::mutex mutex_;  ///< Guards the next two members.
  std::list<HttpTransfer> submitted_;
  std::deque<RepeatedTask> tasks_;

  // These belong to `thread_`.
  FileDescriptor epoll_ = adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  ConnectionPool pool_;
  std::list<HttpTransfer> queued_;
  std::list<HttpTransfer> running_;
  std::array<char, kReceiveBufferSize> receive_buffer_{};
  std::size_t active_count_ = 0;
  steady_clock::duration idle_duration_{};
  SteadyTime now_;
  SteadyTime next_check_time_;
  bool is_cancelled_ = false;
  bool is_stopping_ = false;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::create(const HttpCredentials& credentials,
                                                       std::size_t max_active_count,
                                                       std::size_t max_idle_connection_count) {
  TlsContext tls_context(credentials);
  // An invalid file is an input error, and not a failure of every server. The system's authorities
  // take 30 ms to parse, so without a file they wait for the first handshake.
  if (credentials.has_tls_file()) {
    CURLEW_RETURN_IF_ERROR(tls_context.load_files());
  }
  return std::make_unique<EpollHttpClient>(credentials, std::move(tls_context),
                                           std::max<std::size_t>(max_active_count, 1),
                                           max_idle_connection_count);
}

std::vector<Result<HttpResponse>> HttpClient::run_requests(std::vector<HttpRequest> requests) {
  std::vector<Result<HttpResponse>> responses(requests.size());
  const auto latch = std::make_shared<std::latch>(static_cast<std::ptrdiff_t>(requests.size()));
  for (auto next = responses.begin(); HttpRequest & request : requests) {
    start_request(std::move(request), [latch, &target = *next++](Result<HttpResponse> response) {
      target = std::move(response);
      latch->count_down();
    });
  }
  latch->wait();
  return responses;
}

}  // namespace curlew
