#include "daemon/signal_receiver.h"

#include <unistd.h>

#include <csignal>

#include "daemon/status_file.h"
#include "platform/signal_mask.h"

namespace curlew {

SignalReceiver::SignalReceiver() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  const sigset_t signals = block_signals({SIGHUP, SIGINT, SIGTERM, get_consent_signal()});
  descriptor_ = adopt_descriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd");
}

std::optional<signalfd_siginfo> SignalReceiver::take_signal() const {
  signalfd_siginfo signal{};
  if (::read(descriptor_.get(), &signal, sizeof signal) <= 0) {
    return std::nullopt;
  }
  return signal;
}

}  // namespace curlew
