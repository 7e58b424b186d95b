#include "bench/store/disk_call_thread.h"

#include <algorithm>
#include <condition_variable>
#include <ctime>
#include <deque>
#include <map>
#include <mutex>

#include "bench/store/store_thread.h"

namespace curlew {
namespace {

/// A stall is counted in these intervals, so a pause of the whole process is none.
constexpr Duration kStallCheckInterval = std::chrono::milliseconds{50};

/// Keeps each retry and each later step of a command from waiting for the same stall again.
class StalledFiles {
 public:
  static StalledFiles& get_instance() {
    static StalledFiles instance;
    return instance;
  }

  /// The file counts as stalled while the result exists.
  std::shared_ptr<const void> add_file(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    auto token = std::make_shared<bool>();
    tokens_[name] = token;
    return token;
  }

  bool has_file(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    const auto entry = tokens_.find(name);
    return entry != tokens_.end() && !entry->second.expired();
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const void>> tokens_;
};

Duration read_thread_cpu_time(std::jthread& thread) {
  clockid_t clock_id{};
  timespec time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock_id) == 0) {
    clock_gettime(clock_id, &time);
  }
  return std::chrono::seconds{time.tv_sec} + Duration{time.tv_nsec};
}

tl::unexpected<Error> make_stall_failure() { return make_failure("the disk does not answer"); }

}  // namespace

struct DiskCallThread::State {
  std::mutex mutex;
  std::condition_variable task_added;
  std::condition_variable task_ended;
  std::deque<std::function<void()>> tasks;
  bool is_busy = false;
  bool is_closed = false;
  std::shared_ptr<const void> stall_token;

  void run_tasks() {
    std::unique_lock lock(mutex);
    while (true) {
      task_added.wait(lock, [this] { return is_closed || !tasks.empty(); });
      if (tasks.empty()) {
        return;
      }
      std::function<void()> task = std::move(tasks.front());
      tasks.pop_front();
      is_busy = true;
      lock.unlock();
      task();
      task = nullptr;
      lock.lock();
      is_busy = false;
      stall_token.reset();
      task_ended.notify_one();
    }
  }
};

DiskCallThread::DiskCallThread(std::string file_name, std::stop_token stop_token)
    : file_name_(std::move(file_name)),
      stop_token_(std::move(stop_token)),
      state_(std::make_shared<State>()),
      thread_(start_thread_without_signals(
          [state = state_](const std::stop_token& /*stop_token*/) { state->run_tasks(); })) {}

DiskCallThread::~DiskCallThread() {
  const std::scoped_lock lock(state_->mutex);
  state_->is_closed = true;
  state_->task_added.notify_one();
  if (is_abandoned_) {
    thread_.detach();
  }
}

void DiskCallThread::finish_calls(std::function<void()> task, const StallTimeouts& timeouts) {
  enqueue_task(std::move(task));
  if (!is_abandoned_) {
    std::ignore = wait_for_tasks(timeouts);
  }
}

Result<> DiskCallThread::run_task(std::function<void()> task, const StallTimeouts& timeouts) {
  if (is_abandoned_ || StalledFiles::get_instance().has_file(file_name_)) {
    return make_stall_failure();
  }
  enqueue_task(std::move(task));
  return wait_for_tasks(timeouts);
}

void DiskCallThread::enqueue_task(std::function<void()> task) {
  {
    const std::scoped_lock lock(state_->mutex);
    state_->tasks.push_back(std::move(task));
  }
  state_->task_added.notify_one();
}

Result<> DiskCallThread::wait_for_tasks(const StallTimeouts& timeouts) {
  std::unique_lock lock(state_->mutex);
  Duration stall_duration{};
  Duration cpu_time{};
  while (!state_->task_ended.wait_for(
      lock, kStallCheckInterval, [this] { return !state_->is_busy && state_->tasks.empty(); })) {
    const Duration previous_cpu_time = std::exchange(cpu_time, read_thread_cpu_time(thread_));
    stall_duration =
        cpu_time == previous_cpu_time ? stall_duration + kStallCheckInterval : Duration::zero();
    if (stall_duration >= timeouts.before_stop ||
        (stop_token_.stop_requested() && stall_duration >= timeouts.after_stop)) {
      is_abandoned_ = true;
      if (stall_duration >= kOptionalStoreTimeout) {
        state_->stall_token = StalledFiles::get_instance().add_file(file_name_);
      }
      return make_stall_failure();
    }
  }
  return {};
}

}  // namespace curlew
