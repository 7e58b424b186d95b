#pragma once

#include "curlew/clock.h"
#include "daemon/daemon_status.h"
#include "daemon/output.h"

namespace curlew {

/// Sends the offset of the system clock to a SOCK reference clock of chronyd, which may start or
/// restart at any time.
class ChronyOutput final : public Output {
 public:
  /// `config` and the addresses in `status` are read at each handle_status().
  ChronyOutput(const DaemonConfig& config, const DaemonStatus& status, Log& log);

  /// Sends one sample if the clock has a fresh quorum, and no timing loop could go undetected.
  void handle_status(const HostStatus& status, CounterTicks now) override;

 private:
  /// Returns a server that may descend from a chronyd whose `refclock` line does not mark it as
  /// fed.
  [[nodiscard]] const ServerStatus* find_possible_descendant(const HostStatus& status) const;

  const DaemonConfig& config_;
  const DaemonStatus& daemon_status_;
  FileDescriptor socket_;
  Clock clock_;
};

}  // namespace curlew
