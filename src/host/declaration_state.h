#pragma once

#include <cstdint>

namespace curlew {

/// Whether a host uses the minimum delays that the operator declared for one path. The calibration,
/// the status file and the history store the value: append only.
enum class DeclarationState : std::uint8_t {
  kTrusted,
  /// Ignored until the operator changes the declaration.
  kDisproved,
  /// Either the declaration is false or a clock was wrong. Ignored until the proved bound
  /// confirms it.
  kSuspect,
};

[[nodiscard]] constexpr bool is_defined(DeclarationState state) {
  return state <= DeclarationState::kSuspect;
}

}  // namespace curlew
