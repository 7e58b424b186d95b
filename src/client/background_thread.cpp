#include "client/background_thread.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace curlew {
namespace {

constexpr const char* kThreadName = "curlew-stamps";

/// Set in a BackgroundThread. A second isolation could select the application's processor again.
thread_local bool is_thread_isolated = false;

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

bool is_background_or_zombie(const std::filesystem::path& task_directory) {
  std::string status;
  std::getline(std::ifstream(task_directory / "stat"), status);
  return status.find(std::string("(") + kThreadName + ")") != std::string::npos ||
         status.find(") Z ") != std::string::npos;
}

}  // namespace

int BackgroundThread::start_thread(std::function<void()> function) {
  function_ = std::move(function);
  ::sem_init(&start_signal_, 0, 0);
  // The thread inherits this mask.
  sigset_t all_signals;
  sigset_t previous_signals;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const auto run = [](void* argument) -> void* {
    auto* const self = static_cast<BackgroundThread*>(argument);
    // For a thread that has exited, pthread_setaffinity_np() would change its caller.
    while (::sem_wait(&self->start_signal_) != 0) {
    }
    is_thread_isolated = true;
    self->function_();
    return nullptr;
  };
  pthread_t thread{};
  const int error_number = ::pthread_create(&thread, nullptr, run, this);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  if (error_number == 0) {
    thread_ = thread;
    if (!is_thread_isolated) {
      isolate_from_caller(thread);
      ::pthread_setname_np(thread, kThreadName);
    }
    ::sem_post(&start_signal_);
  }
  return error_number;
}

void BackgroundThread::join_thread() {
  if (const auto thread = std::exchange(thread_, {})) {
    ::pthread_join(*thread, nullptr);
  }
}

void exit_after_application_threads() noexcept {
  // The link has no target once the main thread has ended.
  if (char target = 0; ::readlink("/proc/self/exe", &target, 1) >= 0 || errno != ENOENT) {
    return;
  }
  try {
    const std::filesystem::path directory = "/proc/self/task";
    const std::vector<std::filesystem::path> tasks(std::filesystem::directory_iterator(directory),
                                                   {});
    // The listing can miss a thread, but the link count is 2 more than the number of threads.
    if (std::filesystem::hard_link_count(directory) == tasks.size() + 2 &&
        std::ranges::all_of(tasks, is_background_or_zombie)) {
      // Exit handlers may join the calling thread.
      [[maybe_unused]] static const bool has_started_exit = [] {
        std::thread([] { std::exit(0); }).detach();
        return true;
      }();
    }
  } catch (const std::exception&) {
    return;  // The next call retries.
  }
}

}  // namespace curlew
