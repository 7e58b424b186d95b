#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "audit/declaration_tracker.h"
#include "audit/failure_cause.h"

namespace curlew {

/// The evidence in the `.oldest` file with which 0.5.0 replaced expired history files.
/// docs/reference/history.md specifies the encoding.
struct LegacyCheckpoint {
  /// Of the last deleted block.
  CounterRunKey run_key;
  /// Whether the deleted blocks had, or may have had, a step that no later one undid.
  bool has_open_step = false;
  std::vector<std::pair<FailureCause, Period>> contradicted_periods;
  std::vector<DeclarationDisproof> disproofs;
  /// The uses on which later answers can rest.
  std::vector<RecordedUse> declaration_uses;
  /// The start of the open holdover of the run `run_key`, or else the time of its last quorum.
  std::optional<UnixTime> holdover_begin;
};

/// Returns nothing if `bytes` are corrupt.
[[nodiscard]] std::optional<LegacyCheckpoint> decode_legacy_checkpoint(ByteView bytes);

/// Returns the checkpoints of `state_directories`. Appends to `defects` for each corrupt one, which
/// counts as an open step.
[[nodiscard]] std::vector<LegacyCheckpoint> read_legacy_checkpoints(
    std::span<const std::filesystem::path> state_directories, std::vector<std::string>& defects);

}  // namespace curlew
