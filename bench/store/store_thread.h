#pragma once

#include <pthread.h>

#include <csignal>
#include <functional>
#include <thread>

namespace curlew {

/// Starts a thread that receives no signals, which belong to the runner's own threads.
[[nodiscard]] inline std::jthread start_thread_without_signals(
    const std::function<void(std::stop_token)>& function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::jthread thread(function);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace curlew
