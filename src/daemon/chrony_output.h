#pragma once

#include "curlew/clock.h"
#include "daemon/chrony_config.h"
#include "daemon/output.h"

namespace curlew {

/// Sends the offset of the system clock to a SOCK reference clock of chronyd, which may start or
/// restart at any time.
class ChronyOutput final : public Output {
 public:
  /// `config` must outlive the output.
  ChronyOutput(const DaemonConfig& config, Log& log);

  /// Sends one sample if the clock has a fresh quorum.
  void handle_status(const HostStatus& status, CounterTicks now) override;

 private:
  const DaemonConfig& config_;
  FileDescriptor socket_;
  Clock clock_;
  RefclockChecker refclock_checker_;
};

}  // namespace curlew
