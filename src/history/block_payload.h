#pragma once

#include <cstdint>

#include "history/history_block.h"

// The fields of a history block, without its header and its checksum. Each `version`, from 1 to
// kHistoryVersion, adds fields to those of the previous one.

namespace curlew {

[[nodiscard]] Bytes encode_block_payload(const HistoryBlock& block, std::uint32_t version);

/// Returns false if a field is invalid. `block` may be an earlier one, whose memory is then reused.
[[nodiscard]] bool decode_block_payload(ByteView payload, std::uint32_t version,
                                        HistoryBlock& block);

}  // namespace curlew
