#pragma once

#include <memory>
#include <optional>

#include "daemon/ptp_config.h"
#include "daemon/timestamp_conversion.h"
#include "platform/worker.h"
#include "ptp/ptp_source.h"

namespace curlew {

/// The device of a source of SourceKind::kPhc.
class HardwareClock {
 public:
  virtual ~HardwareClock() = default;

  /// May block. Called by one thread at a time.
  [[nodiscard]] virtual PhcReading read_clock(const PhcRequest& request) = 0;
};

/// Opens the device for reading at the first read, and again after a failure.
[[nodiscard]] std::unique_ptr<HardwareClock> open_kernel_clock(PhcPaths paths,
                                                               const TransportClocks& clocks);

/// Reads a HardwareClock on a worker. Only the destructor blocks, for a running read.
class ClockReader {
 public:
  ClockReader(std::unique_ptr<HardwareClock> clock, CompletionQueue& completions)
      : clock_(std::move(clock)), completions_(completions) {}

  /// Drops the request while an earlier one is pending.
  void start_read(const PhcRequest& request);
  /// Whether the completion of a read has yet to run.
  [[nodiscard]] bool is_pending() const { return is_pending_; }
  [[nodiscard]] std::optional<PhcReading> take_reading() { return std::exchange(reading_, {}); }
  [[nodiscard]] Worker& get_worker() { return worker_; }

 private:
  std::unique_ptr<HardwareClock> clock_;
  CompletionQueue& completions_;
  bool is_pending_ = false;
  std::optional<PhcReading> reading_;
  Worker worker_{Worker::ThreadLifetime::kUntilDestruction};
};

}  // namespace curlew
