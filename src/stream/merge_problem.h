#pragma once

#include <array>
#include <cstdint>
#include <string_view>

// Invariant: the merge exits with 0 only if nothing in its slice is known to be missing or wrong,
// or the user has accepted that kind of problem.

namespace curlew {

enum class MergeProblem : std::uint8_t {
  kMissingFile,
  kRefusedEvents,
  kTruncation,
  kContradiction,
};

/// The option that makes each kind of problem a warning.
inline constexpr auto kMergeProblemOptions =
    std::to_array<std::string_view>({"--accept-missing-files", "--accept-refused-events",
                                     "--accept-truncation", "--accept-contradictions"});

}  // namespace curlew
