#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "host/calibration.h"
#include "host/host_settings.h"

namespace curlew {

enum class Withdrawal : std::uint8_t {
  kNone,
  /// A server is removed or less tightly declared. That can be the last step of a larger
  /// correction.
  kPartial,
  /// That holds for more servers than could lie, or the liar count or the envelope is larger.
  kComplete,
};

/// The settings under which an earlier bound was computed. Each bound is narrowed by its
/// predecessor, so the effect of a false setting would outlast the operator's correction.
struct BoundAssumptions {
  std::vector<SavedServer> servers;
  std::size_t tolerated_liar_count = 0;
  OscillatorEnvelope envelope;
  /// The strongest result of find_withdrawal() that the host has acted on.
  Withdrawal applied_withdrawal = Withdrawal::kNone;

  /// `paths` has the key of each server of `settings`.
  [[nodiscard]] Withdrawal find_withdrawal(const HostSettings& settings,
                                           std::span<const PathKey> paths) const;
};

}  // namespace curlew
