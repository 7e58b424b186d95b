#pragma once

#include <memory>
#include <span>
#include <vector>

#include "stamp_format/headers.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace curlew::stamp_format {

/// Compresses the events of one block. Not thread-safe. Throws only std::bad_alloc.
class PayloadEncoder {
 public:
  PayloadEncoder();

  /// `events` has 1 to kMaxBlockEventCount elements. The result is valid until the next call.
  [[nodiscard]] Bytes encode_events(std::span<const RecordedEvent> events);

 private:
  std::unique_ptr<ZSTD_CCtx_s, std::size_t (*)(ZSTD_CCtx_s*)> context_;
  std::vector<std::byte> columns_;
  std::vector<std::byte> payload_;
};

/// Keeps no state between blocks, so one for each thread serves any number of files.
class PayloadDecoder {
 public:
  PayloadDecoder();

  /// Decodes the payload at the start of `bytes` into the first `header.event_count` elements of
  /// `events`, which are unspecified unless the result is kOk. `header` must come from
  /// decode_block_header(). The events are then within the limits that `header` states.
  [[nodiscard]] DecodeStatus decode_events(const BlockHeader& header, Bytes bytes,
                                           std::span<RecordedEvent> events);

 private:
  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> context_;
  std::vector<std::byte> columns_;
  std::vector<std::uint64_t> values_;
};

}  // namespace curlew::stamp_format
