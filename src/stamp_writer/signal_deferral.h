#pragma once

#include <pthread.h>

#include <csignal>
#include <initializer_list>

#include "client/cancellation_deferral.h"

namespace curlew {

/// Blocks the asynchronous signals that have a handler in the calling thread, and returns the
/// previous mask. A signal with the default action still ends a process that waits for a disk.
[[nodiscard]] inline sigset_t block_handled_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (int number = 1; number < NSIG; ++number) {
    struct sigaction action {};
    if (::sigaction(number, nullptr, &action) == 0 && action.sa_handler != SIG_DFL &&
        action.sa_handler != SIG_IGN) {
      ::sigaddset(&signals, number);
    }
  }
  for (const int number : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP}) {
    ::sigdelset(&signals, number);
  }
  sigset_t previous_mask;
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask);
  return previous_mask;
}

/// Defers the thread's signal handlers until the end of a scope that holds a lock, because a
/// handler may call exit() or fork(), which need that lock. Also defers cancellation.
class SignalDeferral {
 public:
  SignalDeferral() = default;
  SignalDeferral(const SignalDeferral&) = delete;
  SignalDeferral& operator=(const SignalDeferral&) = delete;
  ~SignalDeferral() { ::pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  CancellationDeferral cancellation_deferral_;
  sigset_t previous_mask_ = block_handled_signals();
};

}  // namespace curlew
