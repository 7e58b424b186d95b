#pragma once

#include <functional>
#include <string_view>

#include "common/result.h"
#include "stream/stamp_merger.h"

namespace curlew {

/// Encodes `batch`, which it may overwrite, and returns bytes of it or of `buffer`. Thread-safe.
using BatchEncoder = std::function<std::string_view(EventBatch& batch, std::vector<char>& buffer)>;
using OutputFunction = std::function<Result<>(std::string_view bytes)>;

[[nodiscard]] std::string format_csv_header(const StampMerger& merger);
[[nodiscard]] BatchEncoder make_csv_encoder(const StampMerger& merger);

/// These two are for a slice file, which has only events of stamp files of version 3.
/// StampedEvent::source_index is an index into `source_names`.
[[nodiscard]] std::string format_stamp_csv_header();
[[nodiscard]] BatchEncoder make_csv_encoder(std::span<const std::string> source_names);

enum class NpyRecord : std::uint8_t { kDefault, kWithEstimates };

/// Returns the header of a NumPy array file. Its size does not depend on `event_count`.
[[nodiscard]] std::string format_npy_header(std::uint64_t event_count, NpyRecord record);
/// Requires MergeOptions::carries_only_event_ids.
[[nodiscard]] BatchEncoder make_npy_encoder(const StampMerger& merger, NpyRecord record);
/// Replaces each StampedEvent::source_index by that element of `source_indices`.
[[nodiscard]] BatchEncoder make_npy_encoder(std::vector<std::uint32_t> source_indices,
                                            NpyRecord record);

/// More threads outrun the single writer, and each costs memory.
inline constexpr int kMaxMergeThreadCount = 32;

/// Returns the number of threads beyond which a merge to npy only takes more CPU time.
[[nodiscard]] int choose_npy_thread_count(const StampMerger& merger);

/// Encodes the rest of the stream, and passes the pieces to `write_bytes` in order, one call at a
/// time. Stops at the first error.
[[nodiscard]] Result<> write_merged_events(StampMerger& merger, const BatchEncoder& encode_batch,
                                           const OutputFunction& write_bytes,
                                           int max_thread_count = kMaxMergeThreadCount);

/// Writes the whole stream as a pcapng file. Requires MergeOptions::carries_packets.
[[nodiscard]] Result<> write_merged_pcapng(StampMerger& merger, const OutputFunction& write_bytes);

}  // namespace curlew
