#pragma once

#include <array>
#include <cstdint>

#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew {

/// A SHA-256 digest.
using SnapshotKey = std::array<std::uint8_t, 32>;

/// Returns the digest of `inputs` and of what else determines a computation in this process: the
/// build IDs of the program and of the libraries that it started with, and the processor's
/// features, from which libm selects its code. Fails if a build ID is missing, or if the program's
/// load address varies.
[[nodiscard]] Result<SnapshotKey> compute_snapshot_key(ByteView inputs);

}  // namespace curlew
