#pragma once

#include "daemon/output.h"
#include "daemon/state_storage.h"
#include "nts/client_pool.h"

namespace curlew {

/// Reads the saved NTS sessions on `worker`, if a server has `nts`. Blocks for a limited time.
/// Logs a failure and returns no sessions, because key establishment replaces them.
[[nodiscard]] SessionFile load_nts_sessions(const DaemonConfig& config, Worker& worker, Log& log);

/// Saves the NTS sessions, and tells their pool the host's time.
class NtsSessionOutput final : public Output {
 public:
  /// The output keeps the non-const references.
  NtsSessionOutput(const DaemonConfig& config, NtsClientPool& pool, Log& log, StateStorage& storage,
                   CompletionQueue& completions);

  void handle_status(const HostStatus& status, CounterTicks now) override;
  bool finish_writing(SteadyTime deadline) override;

 private:
  /// `time_margin` is added to the last synchronized time.
  void start_save(Duration time_margin);

  std::filesystem::path path_;
  NtsClientPool& pool_;
  StateStorage& storage_;
  CompletionQueue& completions_;
  std::uint64_t saved_session_count_ = 0;
  bool has_known_time_ = false;
  SteadyTime last_save_time_ = std::chrono::steady_clock::now();
};

}  // namespace curlew
