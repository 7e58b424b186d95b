#include "stamp_writer/background_thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <cstdint>
#include <cstring>
#include <utility>

#include "client/counter_source.h"
#include "stamp_writer/errno_check.h"

namespace curlew {
namespace {

// A thread counts only while it exists.
std::atomic<std::uint64_t> started_thread_count = 0;
std::atomic<std::uint64_t> stopped_thread_count = 0;

/// Keeps `thread` from competing with a caller that is real-time or pinned to one processor.
void isolate_from_caller(pthread_t thread) {
  const sched_param default_priority{};
  ::pthread_setschedparam(thread, SCHED_OTHER, &default_priority);
  cpu_set_t processors;
  // The affinity of process 1 excludes the processors that the operator has isolated.
  if (::sched_getaffinity(0, sizeof processors, &processors) == 0 && CPU_COUNT(&processors) == 1 &&
      ::sched_getaffinity(1, sizeof processors, &processors) == 0) {
    CPU_CLR(::sched_getcpu(), &processors);
    if (CPU_COUNT(&processors) == 0) {
      // In a container, process 1 may be the caller. The kernel limits the set to the cpuset.
      std::memset(&processors, UINT8_MAX, sizeof processors);
      CPU_CLR(::sched_getcpu(), &processors);
    }
    ::pthread_setaffinity_np(thread, sizeof processors, &processors);
  }
}

}  // namespace

void BackgroundThread::start_thread(const char* name, std::chrono::nanoseconds interval,
                                    std::function<void()> function) {
  // The thread inherits this mask.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const int error_number = catch_error_number([&] {
    thread_ = std::thread(
        [this, interval, function = std::move(function)] { repeat_function(interval, function); });
  });
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  check_error_number(error_number);
  isolate_from_caller(thread_.native_handle());
  ::pthread_setname_np(thread_.native_handle(), name);
}

void BackgroundThread::repeat_function(std::chrono::nanoseconds interval,
                                       const std::function<void()>& function) {
  ++started_thread_count;
  for (std::int64_t start_ns = read_posix_clock_ns(CLOCK_MONOTONIC);; function()) {
    const std::int64_t deadline_ns =
        start_ns + std::exchange(next_interval_, {}).value_or(interval).count();
    const timespec deadline{deadline_ns / std::nano::den, deadline_ns % std::nano::den};
    ::sem_clockwait(&wake_signal_, CLOCK_MONOTONIC, &deadline);
    while (::sem_trywait(&wake_signal_) == 0) {
    }
    if (is_stopping_) {
      ++stopped_thread_count;
      has_stopped_ = true;
      has_stopped_.notify_all();
      return;
    }
    start_ns = read_posix_clock_ns(CLOCK_MONOTONIC);
  }
}

void BackgroundThread::stop_thread() {
  if (thread_.joinable()) {
    is_stopping_ = true;
    wake_thread();
    if (thread_.get_id() != std::this_thread::get_id()) {
      has_stopped_.wait(false);
    }
  }
}

BackgroundThread::~BackgroundThread() {
  stop_thread();
  if (thread_.joinable()) {
    thread_.get_id() == std::this_thread::get_id() ? thread_.detach() : thread_.join();
  }
}

bool BackgroundThread::has_application_ended() {
  // The main thread stays as a zombie, which has no executable.
  if (char target = 0; ::readlink("/proc/self/exe", &target, 1) >= 0 || errno != ENOENT) {
    return false;
  }
  // "." and the name of the directory, and the zombie.
  constexpr std::uint64_t kOtherLinkCount = 3;
  // In this order, the difference includes only threads that exist throughout the call of stat().
  const std::uint64_t started_count = started_thread_count;
  struct stat status {};
  return ::stat("/proc/self/task", &status) == 0 &&
         status.st_nlink + stopped_thread_count == started_count + kOtherLinkCount;
}

void BackgroundThread::reset_count() { started_thread_count = stopped_thread_count = 0; }

}  // namespace curlew
