#include "platform/http/http_client.h"

#include <sys/epoll.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <latch>
#include <list>
#include <thread>

#include "common/text.h"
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

tl::unexpected<Error> make_timeout_error() {
  return make_failure("{}", ::curl_easy_strerror(CURLE_OPERATION_TIMEDOUT));
}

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
    watch_socket(nullptr, commands_.get_descriptor(), CURL_POLL_IN, shards_.data(), nullptr);
    thread_ = std::jthread([this] { run_loop(); });
  }

  ~CurlClient() override {
    commands_.post_completion([this] { is_stopping_ = true; });
    thread_.join();
  }

  void start_request(HttpRequest request, Callback callback) override {
    const std::scoped_lock lock(mutex_);
    wake_thread();
    submitted_.push_back({std::move(request), std::move(callback)});
  }

  void run_when_ready(Task task) override {
    const std::scoped_lock lock(mutex_);
    wake_thread();
    tasks_.push_back(std::move(task));
  }

  void cancel_requests() override {
    commands_.post_completion([this] { is_cancelled_ = true; });
  }

 private:
  struct QueuedRequest {
    HttpRequest request;
    Callback callback;
  };

  struct Shard {
    int epoll = -1;
    std::uint32_t index = 0;
    SteadyTime timer = SteadyTime::max();
    std::unique_ptr<CURLM, CURLMcode (*)(CURLM*)> multi{::curl_multi_init(), ::curl_multi_cleanup};
  };

  struct Slot : HttpTransfer {
    using HttpTransfer::HttpTransfer;

    std::list<Slot>::iterator position;
    Shard* shard = nullptr;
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

  Shard& choose_shard(std::string_view url) {
    const std::string_view origin = url.substr(0, url.find('/', sizeof "https://" - 1));
    return shards_[std::hash<std::string_view>{}(origin) % shards_.size()];
  }

  /// Needs `mutex_`.
  void wake_thread() {
    if (submitted_.empty() && tasks_.empty() && std::this_thread::get_id() != thread_.get_id()) {
      commands_.post_completion([] {});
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
      const Task task = std::move(tasks_.front());
      tasks_.pop_front();
      lock.unlock();
      task();
    }
    return true;
  }

  void expire_requests(SteadyTime now) {
    for (auto next = running_.begin(); next != running_.end();) {
      Slot& slot = *next++;
      if (is_stopping_ || is_cancelled_ || slot.get_request().has_expired(now)) {
        finish_slot(slot, CURLE_OPERATION_TIMEDOUT);
      } else if (idle_duration_ - slot.initial_idle_duration >= kMaxActiveDuration) {
        active_count_ -= std::exchange(slot.is_active, false) ? 1 : 0;
      }
    }
    std::erase_if(queued_, [this, now](const QueuedRequest& queued) {
      if (!is_stopping_ && !queued.request.has_expired(now)) {
        return false;
      }
      queued.callback(make_timeout_error());
      return true;
    });
  }

  void start_queued_requests() {
    for (; active_count_ < max_active_count_ && prepare_next_request(); queued_.pop_front()) {
      if (is_cancelled_ || queued_.front().request.has_expired(steady_clock::now())) {
        queued_.front().callback(make_timeout_error());
        continue;
      }
      if (idle_.empty()) {
        idle_.emplace_front(credentials_);
      }
      running_.splice(running_.begin(), idle_, idle_.begin());
      Slot& slot = running_.front();
      slot.position = running_.begin();
      slot.shard = &choose_shard(queued_.front().request.url);
      slot.initial_idle_duration = idle_duration_;
      slot.is_active = true;
      ++active_count_;
      slot.prepare_request(std::move(queued_.front().request), std::move(queued_.front().callback));
      if (::curl_multi_add_handle(slot.shard->multi.get(), slot.get_handle()) != CURLM_OK) {
        finish_slot(slot, CURLE_OUT_OF_MEMORY);
      }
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
          socket == commands_.get_descriptor()) {
        commands_.run_completions();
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
      finish_slot(static_cast<Slot&>(HttpTransfer::find_by_handle(message->easy_handle)),
                  message->data.result);
    }
  }

  void finish_slot(Slot& slot, CURLcode code) {
    ::curl_multi_remove_handle(slot.shard->multi.get(), slot.get_handle());
    active_count_ -= slot.is_active ? 1 : 0;
    slot.finish_request(code);
    idle_.splice(idle_.begin(), running_, slot.position);
    if (idle_.size() > max_active_count_) {
      idle_.pop_back();
    }
  }

  const HttpCredentials credentials_;
  const std::size_t max_active_count_;
  CompletionQueue commands_;
  std::mutex mutex_;  ///< Guards the next two members.
  std::vector<QueuedRequest> submitted_;
  std::deque<Task> tasks_;

  // These belong to `thread_`.
  FileDescriptor epoll_ = adopt_descriptor(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  std::vector<Shard> shards_;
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

Result<> check_http_url(const std::string& url, const HttpCredentials& credentials) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> parsed(::curl_url(), ::curl_url_cleanup);
  const auto has_part = [&parsed](CURLUPart part) {
    char* text = nullptr;
    const CURLUcode code = ::curl_url_get(parsed.get(), part, &text, 0);
    ::curl_free(text);
    return code == CURLUE_OK;
  };
  const bool is_https = to_lower_case(url).starts_with("https://");
  if (!is_https && !to_lower_case(url).starts_with("http://")) {
    return make_input_error("a URL must start with http:// or https://");
  }
  // An invalid URL is not quoted, because any part of it may be a password.
  if (const CURLUcode code = ::curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
      code != CURLUE_OK) {
    return make_input_error("invalid URL: {}", ::curl_url_strerror(code));
  }
  if (has_part(CURLUPART_USER) || has_part(CURLUPART_PASSWORD)) {
    return make_input_error("a URL must not have a user or a password: put them in a file");
  }
  if (url.find_first_of("?#") != std::string::npos) {
    return make_input_error("a URL must not have a query or a fragment");
  }
  if (credentials.has_secret() && !is_https) {
    return make_input_error("a password or a token needs an https URL");
  }
  return {};
}

std::string escape_url_text(std::string_view text) {
  if (text.empty()) {
    return "";
  }
  const std::unique_ptr<char, void (*)(void*)> escaped(
      ::curl_easy_escape(nullptr, text.data(), static_cast<int>(text.size())), ::curl_free);
  if (!escaped) {
    throw std::bad_alloc();
  }
  return escaped.get();
}

Result<std::unique_ptr<HttpClient>> HttpClient::create(const HttpCredentials& credentials,
                                                       std::size_t max_active_count,
                                                       std::size_t max_idle_connection_count) {
  static const CURLcode initialization = ::curl_global_init(CURL_GLOBAL_DEFAULT);
  if (initialization != CURLE_OK) {
    return make_failure("cannot initialize libcurl: {}", ::curl_easy_strerror(initialization));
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
