#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "stamp_format/records.h"

namespace curlew::stamp_format {

using Bytes = std::span<const std::byte>;

[[nodiscard]] std::uint32_t compute_checksum(Bytes bytes);
/// A program may have a faster equivalent of compute_checksum().
using ChecksumFunction = std::uint32_t (*)(Bytes bytes);

/// These return `header` with its checksum. The result's bytes are the encoding.
[[nodiscard]] FileHeader seal_file_header(FileHeader header);
[[nodiscard]] BlockHeader seal_block_header(BlockHeader header, const FileHeader& file,
                                            std::uint64_t offset,
                                            ChecksumFunction compute_crc = compute_checksum);

/// kValid saves the check of bytes that have passed it before.
enum class Checksum : std::uint8_t { kUnknown, kValid };

/// These decode a prefix of `bytes`. `header` is unspecified unless the result is kOk.
[[nodiscard]] DecodeStatus decode_file_header(Bytes bytes, FileHeader& header);
/// `offset` is the position of `bytes` in the file that starts with `file`.
[[nodiscard]] DecodeStatus decode_block_header(Bytes bytes, const FileHeader& file,
                                               std::uint64_t offset, BlockHeader& header,
                                               Checksum checksum = Checksum::kUnknown,
                                               ChecksumFunction compute_crc = compute_checksum);

/// Checks that `next` can directly follow `previous`. Pass BlockHeader{} before the first block.
[[nodiscard]] DecodeStatus check_sequence(const BlockHeader& previous, const BlockHeader& next);

}  // namespace curlew::stamp_format
