#include "daemon/nic_monitor.h"

#include <fmt/format.h>

namespace curlew {
namespace {

constexpr Duration kNicScanInterval = std::chrono::seconds{5};

}  // namespace

NicMonitor::NicMonitor(std::shared_ptr<HardwareTimestamper> timestamper, Log& log,
                       CompletionQueue& completions)
    : Output(log, "hardware_timestamps"),
      timestamper_(std::move(timestamper)),
      completions_(completions) {
  start_scan();
}

void NicMonitor::handle_status(const HostStatus& /*status*/, CounterTicks /*now*/) {
  if (std::chrono::steady_clock::now() >= next_scan_time_ && worker_.is_idle()) {
    start_scan();
  }
}

void NicMonitor::start_scan() {
  next_scan_time_ = std::chrono::steady_clock::now() + kNicScanInterval;
  const Result<> posted = worker_.post_task([this] {
    completions_.post_completion(
        [this, scan = std::make_shared<NicScan>(scan_nics(timestamper_->get_settings()))] {
          finish_scan(*scan);
        });
  });
  if (!posted) {
    record_result(posted);
  }
}

void NicMonitor::finish_scan(NicScan& scan) {
  timestamper_->set_nics(std::move(scan.nics));
  record_result(scan.errors.empty() ? Result<>()
                                    : make_failure("{}", fmt::join(scan.errors, "; ")));
}

}  // namespace curlew
