#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "bench/snapshot/snapshot_key.h"
#include "common/byte_stream.h"
#include "common/result.h"

// The format is in bench/docs/simulation.md.

namespace curlew {

/// Calls `task` for each index below `task_count`, possibly concurrently, and waits for all calls.
using TaskRunner = std::function<void(std::size_t task_count,
                                      const std::function<void(std::size_t task_index)>& task)>;

/// These transfer all of `bytes` at a file offset, and are called concurrently.
using RangeWriter = std::function<Result<>(std::uint64_t offset, ByteView bytes)>;
using RangeReader = std::function<Result<>(std::uint64_t offset, std::span<std::uint8_t> bytes)>;

/// Compresses `image` into a file. Stops at the first failure of `write_range`.
[[nodiscard]] Result<> encode_snapshot(const SnapshotKey& key, ByteView image,
                                       const RangeWriter& write_range, const TaskRunner& run_tasks);

/// Decompresses a file into the start of `buffer`, and returns the image's size. Fails unless the
/// file is a whole, undamaged snapshot for `key`; `buffer` then has unspecified contents.
[[nodiscard]] Result<std::size_t> decode_snapshot(const SnapshotKey& key,
                                                  const RangeReader& read_range,
                                                  std::span<std::uint8_t> buffer,
                                                  const TaskRunner& run_tasks);

}  // namespace curlew
