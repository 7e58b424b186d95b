#include "platform/http/http_client.h"

#include <sys/epoll.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <deque>
#include <latch>
#include <list>
#include <thread>
#include <unordered_map>

#include "platform/http/address_cache.h"
#include "platform/http/http_transfer.h"
#include "platform/worker.h"

namespace curlew {
namespace {

using std::chrono::steady_clock;

/// A request no longer counts as active once the thread has been idle for this long since its
/// start.
constexpr std::chrono::milliseconds kMaxActiveDuration{20};
constexpr std::chrono::milliseconds kDeadlineCheckInterval{10};

/// libcurl scans all the connections of a multi handle after each request, so many servers are
/// spread over several handles.
constexpr std::size_t kConnectionsPerShard = 64;

/// If a name has several addresses, each gets this long to accept a connection. The time doubles in
/// each round.
constexpr std::chrono::milliseconds kFirstConnectTimeout{250};

class CurlClient final : public HttpClient {
 public:
  CurlClient(HttpCredentials credentials, std::size_t max_active_count,
             std::size_t max_idle_connection_count)
      : credentials_(std::move(credentials)),
        max_active_count_(max_active_count),
        shards_(max_idle_connection_count / kConnectionsPerShard + 1) {
    for (Shard& shard : shards_) {
      shard.epoll = epoll_.get();
      shard.index = static_cast<std::uint32_t>(&shard - shards_.data());
      CURLM* const multi = shard.multi.get();
      // One server may have all the active requests.
      ::curl_multi_setopt(multi, CURLMOPT_MAXCONNECTS,
                          static_cast<long>(kConnectionsPerShard + max_active_count));
      ::curl_multi_setopt(multi, CURLMOPT_SOCKETFUNCTION, watch_socket);
      ::curl_multi_setopt(multi, CURLMOPT_SOCKETDATA, &shard);
      ::curl_multi_setopt(multi, CURLMOPT_TIMERFUNCTION, set_timer);
      ::curl_multi_setopt(multi, CURLMOPT_TIMERDATA, &shard);
    }
    watch_socket(nullptr, commands_->get_descriptor(), CURL_POLL_IN, shards_.data(), nullptr);
    thread_ = std::jthread([this] { run_loop(); });
  }

  ~CurlClient() override {
    commands_->post_completion([this] { is_cancelled_ = is_stopping_ = true; });
    thread_.join();
  }

  void start_request(HttpRequest request, Callback callback) override {
    const std::scoped_lock lock(mutex_);
    wake_thread();
    submitted_.push_back({std::move(request), std::move(callback)});
  }

  void run_when_ready(std::size_t count, std::function<void(std::size_t)> task) override {
    if (const std::scoped_lock lock(mutex_); count > 0) {
      wake_thread();
      tasks_.push_back({count, std::move(task)});
    }
  }

  [[nodiscard]] SteadyTime get_lookup_wait_time() const override { return lookup_wait_time_; }

  void cancel_requests() override {
    commands_->post_completion([this] { is_cancelled_ = true; });
  }

 private:
  struct QueuedRequest {
    HttpRequest request;
    Callback callback;
  };

  struct RepeatedTask {
    std::size_t count = 0;
    std::function<void(std::size_t)> run;
    std::size_t next_index = 0;
  };

  struct Shard {
    int epoll = -1;
    std::uint32_t index = 0;
    SteadyTime timer = SteadyTime::max();
    std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> multi{::curl_multi_init(), ::curl_multi_cleanup};
  };

  struct Server {
    Shard* shard = nullptr;
    std::optional<AddressCache> addresses;  ///< Empty for a numeric address.
  };

  struct Slot : HttpTransfer {
    using HttpTransfer::HttpTransfer;

    std::list<Slot>::iterator position;
    Server* server = nullptr;
    bool is_in_multi = false;  ///< Otherwise it waits for the server's addresses.
    std::optional<SocketAddress> address;
    std::size_t address_count = 0;
    std::size_t attempt_count = 0;  ///< It is 0 while only an open connection may be used.
    SteadyTime start_time;
    SteadyTime attempt_time;
    steady_clock::duration initial_idle_duration{};
    bool is_active = false;
  };

  static int watch_socket(CURL* /*handle*/, curl_socket_t socket, int action, void* shard_data,
                          void* /*socket_data*/) {
    const Shard& shard = *static_cast<Shard*>(shard_data);
    epoll_event event{
        .events = ((action & CURL_POLL_IN) != 0 ? EPOLLIN : 0U) |
                  ((action & CURL_POLL_OUT) != 0 ? EPOLLOUT : 0U),
        .data = {.u64 = std::uint64_t{shard.index} << 32 | static_cast<std::uint32_t>(socket)}};
    if (action == CURL_POLL_REMOVE) {
      ::epoll_ctl(shard.epoll, EPOLL_CTL_DEL, socket, nullptr);
    } else if (::epoll_ctl(shard.epoll, EPOLL_CTL_ADD, socket, &event) != 0) {
      ::epoll_ctl(shard.epoll, EPOLL_CTL_MOD, socket, &event);
    }
    return 0;
  }

  static int set_timer(CURLM* /*multi*/, long timeout_ms, void* shard_data) {
    static_cast<Shard*>(shard_data)->timer =
        timeout_ms < 0 ? SteadyTime::max()
                       : steady_clock::now() + std::chrono::milliseconds{timeout_ms};
    return 0;
  }

  Server& find_server(const std::string& url) {
    const auto [entry, is_new] =
        servers_.try_emplace(url.substr(0, url.find('/', sizeof "https://" - 1)));
    if (is_new) {
      entry->second.shard = &shards_[servers_.size() % shards_.size()];
      if (auto name = find_server_name(url)) {
        entry->second.addresses.emplace(std::move(*name), commands_);
      }
    }
    return entry->second;
  }

  [[nodiscard]] bool has_expired(const HttpRequest& request, SteadyTime now) const {
    return is_cancelled_ || request.has_expired(now);
  }

  [[nodiscard]] tl::unexpected<Error> make_expiry_error(std::string_view suffix = "") const {
    return is_cancelled_
               ? make_failure("the request was cancelled")
               : make_failure("{}{}", ::curl_easy_strerror(CURLE_OPERATION_TIMEDOUT), suffix);
  }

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
      const bool has_work = take_submitted_requests() || !running_.empty();
      if (is_stopping_ && !has_work) {
        return;
      }
      if (const SteadyTime now = steady_clock::now(); is_stopping_ || now >= next_check_time_) {
        expire_requests(now);
        next_check_time_ = now + kDeadlineCheckInterval;
      }
      start_queued_requests();
      if (!is_stopping_) {
        wait_for_sockets(run_timers());
      }
    }
  }

  /// Returns whether a request is queued.
  bool take_submitted_requests() {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(submitted_, std::back_inserter(queued_));
    submitted_.clear();
    return !queued_.empty();
  }

  /// Returns whether a request is queued. Without one, it runs tasks until they make one.
  bool prepare_next_request() {
    while (queued_.empty() && !take_submitted_requests()) {
      std::unique_lock lock(mutex_);
      if (tasks_.empty()) {
        return false;
      }
      if (RepeatedTask& task = tasks_.front(); task.next_index == task.count) {
        tasks_.pop_front();
      } else {
        // Only this thread removes an element, and appending one moves no other.
        lock.unlock();
        task.run(task.next_index++);
      }
    }
    return true;
  }

  void expire_requests(SteadyTime now) {
    for (auto next = running_.begin(); next != running_.end();) {
      check_slot(*next++, now);
    }
    std::erase_if(queued_, [this, now](const QueuedRequest& queued) {
      if (!has_expired(queued.request, now)) {
        return false;
      }
      queued.callback(make_expiry_error());
      return true;
    });
  }

  void check_slot(Slot& slot, SteadyTime now) {
    constexpr std::size_t kMaxDoublingCount = 8;
    if (idle_duration_ - slot.initial_idle_duration >= kMaxActiveDuration) {
      active_count_ -= std::exchange(slot.is_active, false) ? 1 : 0;
    }
    if (has_expired(slot.get_request(), now)) {
      const std::string suffix =
          slot.is_in_multi ? "" : " in the lookup of " + slot.server->addresses->get_host();
      end_attempt(slot, true);
      finish_slot(slot, make_expiry_error(suffix));
    } else if (!slot.is_in_multi) {
      try_next_address(slot, now);
    } else if (slot.address_count > 1) {
      const std::size_t round = (slot.attempt_count - 1) / slot.address_count;
      if (now - slot.attempt_time >=
              kFirstConnectTimeout * (1 << std::min(round, kMaxDoublingCount)) &&
          slot.is_connecting()) {
        end_attempt(slot, true);
        try_next_address(slot, now);
      }
    }
  }

  void start_queued_requests() {
    for (; active_count_ < max_active_count_ && prepare_next_request(); queued_.pop_front()) {
      const SteadyTime now = steady_clock::now();
      if (has_expired(queued_.front().request, now)) {
        queued_.front().callback(make_expiry_error());
        continue;
      }
      if (idle_.empty()) {
        idle_.emplace_front(credentials_);
      }
      running_.splice(running_.begin(), idle_, idle_.begin());
      Slot& slot = running_.front();
      slot.position = running_.begin();
      slot.server = &find_server(queued_.front().request.url);
      slot.start_time = now;
      slot.address_count = slot.attempt_count = 0;
      slot.initial_idle_duration = idle_duration_;
      slot.is_active = true;
      ++active_count_;
      slot.prepare_request(std::move(queued_.front().request), std::move(queued_.front().callback));
      // Only a new connection needs a recent lookup.
      const std::optional<AddressCache>& addresses = slot.server->addresses;
      slot.address = addresses ? addresses->find_last_address() : std::nullopt;
      if (addresses && !slot.address) {
        try_next_address(slot, now);
      } else {
        start_attempt(slot, !addresses);
      }
    }
  }

  /// Leaves `slot` waiting if a lookup is running.
  void try_next_address(Slot& slot, SteadyTime now) {
    AddressCache& cache = *slot.server->addresses;
    if (const auto addresses = cache.get_addresses(slot.start_time, now); !addresses) {
      finish_slot(slot, tl::unexpected(addresses.error()));
    } else if (!addresses->empty()) {
      slot.address = addresses->front();
      slot.address_count = addresses->size();
      slot.attempt_time = now;
      ++slot.attempt_count;
      start_attempt(slot, true);
    } else if (cache.is_in_first_lookup()) {
      lookup_wait_time_ = now;
    }
  }

  void start_attempt(Slot& slot, bool may_connect) {
    slot.set_address(slot.address, may_connect);
    slot.is_in_multi =
        ::curl_multi_add_handle(slot.server->shard->multi.get(), slot.get_handle()) == CURLM_OK;
    if (!slot.is_in_multi) {
      finish_slot(slot, slot.make_response(CURLE_OUT_OF_MEMORY));
    }
  }

  static void end_attempt(Slot& slot, bool has_failed) {
    if (!std::exchange(slot.is_in_multi, false)) {
      return;
    }
    ::curl_multi_remove_handle(slot.server->shard->multi.get(), slot.get_handle());
    if (has_failed && slot.address && !slot.has_response_started()) {
      slot.server->addresses->record_failure(*slot.address);
    }
  }

  void handle_result(Slot& slot, CURLcode code) {
    const bool lacks_connection = slot.address && code == CURLE_COULDNT_CONNECT;
    const bool needs_lookup = lacks_connection && slot.attempt_count == 0;
    end_attempt(slot, code != CURLE_OK && !needs_lookup);
    if (needs_lookup || (lacks_connection && slot.attempt_count < slot.address_count)) {
      try_next_address(slot, steady_clock::now());
    } else {
      finish_slot(slot, slot.make_response(code));
    }
  }

  /// Returns how long the loop may wait, in milliseconds, or -1 for no limit.
  int run_timers() {
    const SteadyTime now = steady_clock::now();
    SteadyTime wake_time = next_check_time_;
    for (Shard& shard : shards_) {
      if (shard.timer <= now) {
        // libcurl rounds to milliseconds, and does not repeat a timer that was run too early.
        shard.timer = now + std::chrono::milliseconds{1};
        run_socket_action(shard, CURL_SOCKET_TIMEOUT, 0);
      }
      wake_time = std::min(wake_time, shard.timer);
    }
    if (active_count_ < max_active_count_ && prepare_next_request()) {
      return 0;
    }
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(wake_time - now);
    return running_.empty() ? -1 : static_cast<int>(std::max<std::int64_t>(timeout.count(), 0));
  }

  void wait_for_sockets(int timeout_ms) {
    std::array<epoll_event, 256> events;
    const SteadyTime start_time = steady_clock::now();
    const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
    idle_duration_ += steady_clock::now() - start_time;
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      if (const auto socket = static_cast<int>(event.data.u64 & 0xffffffff);
          socket == commands_->get_descriptor()) {
        commands_->run_completions();
      } else {
        run_socket_action(shards_[event.data.u64 >> 32], socket,
                          ((event.events & ~EPOLLOUT) != 0 ? CURL_CSELECT_IN : 0) |
                              ((event.events & EPOLLOUT) != 0 ? CURL_CSELECT_OUT : 0));
      }
    }
  }

  void run_socket_action(Shard& shard, curl_socket_t socket, int events) {
    int count = 0;
    ::curl_multi_socket_action(shard.multi.get(), socket, events, &count);
    while (const CURLMsg* message = ::curl_multi_info_read(shard.multi.get(), &count)) {
      handle_result(static_cast<Slot&>(HttpTransfer::find_by_handle(message->easy_handle)),
                    message->data.result);
    }
  }

  void finish_slot(Slot& slot, Result<HttpResponse> response) {
    active_count_ -= slot.is_active ? 1 : 0;
    slot.finish_request(std::move(response));
    idle_.splice(idle_.begin(), running_, slot.position);
    if (idle_.size() > max_active_count_) {
      idle_.pop_back();
    }
  }

  const HttpCredentials credentials_;
  const std::size_t max_active_count_;
  /// A lookup can outlast the client.
  const std::shared_ptr<CompletionQueue> commands_ = std::make_shared<CompletionQueue>();
  std::atomic<SteadyTime> lookup_wait_time_;
  std::mutex mutex_;  ///< Guards the next two members.
  std::vector<QueuedRequest> submitted_;
  std::deque<RepeatedTask> tasks_;

  // These belong to `thread_`.
  FileDescriptor epoll_ = adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  std::vector<Shard> shards_;
  std::unordered_map<std::string, Server> servers_;  ///< By the URL before its path.
  std::deque<QueuedRequest> queued_;
  std::list<Slot> running_;
  std::list<Slot> idle_;
  std::size_t active_count_ = 0;
  steady_clock::duration idle_duration_{};
  SteadyTime next_check_time_;
  bool is_stopping_ = false;
  bool is_cancelled_ = false;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpClient>> HttpClient::create(const HttpCredentials& credentials,
                                                       std::size_t max_active_count,
                                                       std::size_t max_idle_connection_count) {
  static const CURLcode initialization = ::curl_global_init(CURL_GLOBAL_DEFAULT);
  if (initialization != CURLE_OK) {
    return make_failure("cannot initialize libcurl: {}", ::curl_easy_strerror(initialization));
  }
  if (const char* const version = ::curl_version_info(CURLVERSION_NOW)->ssl_version;
      version == nullptr || !std::string_view(version).starts_with("OpenSSL/3")) {
    return make_failure("libcurl must use OpenSSL 3, got {}",
                        version != nullptr ? version : "no TLS");
  }
  CURLEW_RETURN_IF_ERROR(check_tls_files(credentials));
  return std::make_unique<CurlClient>(credentials, std::max<std::size_t>(max_active_count, 1),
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
