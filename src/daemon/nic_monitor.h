#pragma once

#include <memory>

#include "daemon/hardware_timestamper.h"
#include "daemon/output.h"

namespace curlew {

/// Scans the interfaces of `hardware_timestamps` every few seconds, so that the timestamper follows
/// new members of a bond and reloaded drivers. Its error says why an interface is not used.
class NicMonitor final : public Output {
 public:
  /// Starts the first scan.
  NicMonitor(std::shared_ptr<HardwareTimestamper> timestamper, Log& log,
             CompletionQueue& completions);

  void handle_status(const HostStatus& status, CounterTicks now) override;
  bool finish_writing(SteadyTime deadline) override { return worker_.wait_until_idle(deadline); }

 private:
  void start_scan();
  void finish_scan(NicScan& scan);

  std::shared_ptr<HardwareTimestamper> timestamper_;
  CompletionQueue& completions_;
  SteadyTime next_scan_time_;
  Worker worker_;
};

}  // namespace curlew
