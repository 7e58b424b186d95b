#pragma once

#include <array>
#include <string>

#include "daemon/output.h"
#include "host/counter_scale.h"

namespace curlew {

/// Records each exchange, and a query about once a second, for `curlewctl replay`.
class TraceOutput final : public Output {
 public:
  /// `config` must outlive the output.
  TraceOutput(const DaemonConfig& config, CounterScale scale, Log& log,
              CompletionQueue& completions);

  void handle_exchange(const Exchange& exchange) override;
  void handle_status(const HostStatus& status, CounterTicks now) override;
  bool finish_writing(SteadyTime deadline) override;

 private:
  void flush_rows();
  [[nodiscard]] Result<> write_rows(const std::string& rows);

  const DaemonConfig& config_;
  /// A copy for the worker, because a reload assigns `config_`.
  std::filesystem::path path_;
  CounterScale scale_;
  CompletionQueue& completions_;
  /// By server index: the name of the first server of its vote, if the vote has several.
  std::array<std::string, kMaxServerCount> groups_;
  std::string rows_;
  // Only the worker uses the file and its size.
  FileDescriptor file_;
  std::size_t file_size_ = 0;
  /// Separate from that of the state directory, so that a blocked trace cannot delay a save.
  Worker worker_{Worker::ThreadLifetime::kUntilDestruction};
};

}  // namespace curlew
