#pragma once

#include "merger/expiry_guard.h"
#include "merger/merger_state.h"
#include "merger/slice_builder.h"

namespace curlew {

/// Writes a merger's status, settings and checkpoint, and applies its retention. Thread-safe. The
/// caller must not hold the state's mutex.
class StateWriter {
 public:
  StateWriter(MergerState& state, const BuilderContext& context)
      : state_(state), context_(context) {}

  [[nodiscard]] Result<> publish_status();
  /// Publishes the status if a heartbeat is due, or if a peer waits for it.
  [[nodiscard]] Result<> publish_heartbeat();
  [[nodiscard]] Result<> save_checkpoint();
  /// Saves a checkpoint unless the durable one lets the running job of `slice` store it.
  [[nodiscard]] Result<> prepare_job(std::int64_t slice);
  [[nodiscard]] Result<> apply_retention();

 private:
  /// Requires `status_mutex_`.
  Result<> save_settings();
  /// Requires `checkpoint_mutex_`.
  Result<> replace_checkpoint();
  [[nodiscard]] bool needs_checkpoint(std::int64_t slice);

  MergerState& state_;
  const BuilderContext& context_;
  ExpiryGuard expiry_guard_{state_, context_};

  std::mutex checkpoint_mutex_;  ///< Guards that file. Precedes `status_mutex_`.
  /// Guards the files of the status and the settings, and the members below. Precedes the state's.
  std::mutex status_mutex_;
  StreamSettings saved_settings_;
  std::uint64_t saved_change_count_ = 0;
  std::uint64_t settings_count_ = 0;
  std::chrono::steady_clock::time_point status_time_;
};

}  // namespace curlew
