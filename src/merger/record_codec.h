#pragma once

#include "common/byte_stream.h"
#include "common/result.h"
#include "merger/manifest.h"
#include "merger/merger_status.h"

// The small files of an output directory, which docs/reference/stream-directory.md specifies.

namespace curlew {

/// Limits a record, both compressed and decompressed. A source takes about 100 bytes.
inline constexpr std::size_t kMaxStreamRecordSize = std::size_t{64} << 20;

/// `Record` is SliceManifest, MergerStatus, StreamSettings or StreamObservations.
template <typename Record>
[[nodiscard]] Bytes encode_stream_record(const Record& record);

/// Damage is an input error. A later version is a failure, so that nothing replaces the file as
/// damaged. The messages start with `name`.
template <typename Record>
[[nodiscard]] Result<Record> decode_stream_record(ByteView bytes, std::string_view name);

}  // namespace curlew
