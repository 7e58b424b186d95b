#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "stamp_format/headers.h"
#include "stamp_format/packed_events.h"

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

/// Describes the events of one PayloadDecoder::decode_next().
struct DecodedSummary {
  bool is_sorted_and_synchronized = false;  ///< May be false although they are.
  // These two are valid only if that is true.
  std::uint64_t max_earliest_distance_ns = 0;
  std::uint64_t max_latest_distance_ns = 0;
};

/// A block whose events are decoded a few at a time. It takes about as much memory as its payload,
/// so a reader can keep one for each of thousands of files.
class OpenBlock {
 public:
  [[nodiscard]] std::size_t get_unread_count() const { return header_.event_count - read_count_; }
  [[nodiscard]] const DecodedSummary& get_decoded_summary() const { return summary_; }

 private:
  friend class PayloadDecoder;

  BlockHeader header_;
  std::vector<std::byte> columns_;
  std::size_t read_count_ = 0;
  std::array<std::uint64_t, 5> last_values_{};  ///< Of each column.
  // Of the decoded events that have an estimate.
  std::int64_t min_time_ns_ = 0;
  std::int64_t max_time_ns_ = 0;
  DecodedSummary summary_;
};

/// Keeps no state between blocks, so one for each thread serves any number of files.
class PayloadDecoder {
 public:
  /// A program can pass a faster CRC-32 than zlib's, on which the client library depends.
  explicit PayloadDecoder(ChecksumFunction compute_crc = compute_checksum);

  /// open_block() checks the payload at the start of `bytes`, and finds any damage. `header` must
  /// come from decode_block_header(). decode_next() fills `events`, which is no longer than the
  /// unread count, and is unspecified unless the result is kOk. The events are then within the
  /// limits that `header` states. Either function can find invalid contents.
  [[nodiscard]] DecodeStatus open_block(const BlockHeader& header, Bytes bytes, OpenBlock& block,
                                        Checksum checksum = Checksum::kUnknown);
  [[nodiscard]] DecodeStatus decode_next(OpenBlock& block, std::span<RecordedEvent> events);

  /// Decodes the whole of an unread `block` into `events`. Returns std::nullopt, and leaves `block`
  /// to decode_next(), if it has no packed form, is invalid, or starts before `min_time_ns`.
  [[nodiscard]] std::optional<DecodedSummary> decode_packed(OpenBlock& block,
                                                            std::int64_t min_time_ns,
                                                            PackedEvents& events);

 private:
  ChecksumFunction compute_crc_;
  std::unique_ptr<ZSTD_DCtx_s, std::size_t (*)(ZSTD_DCtx_s*)> context_;
  std::vector<std::byte> columns_;
  std::vector<std::uint64_t> values_;
};

}  // namespace curlew::stamp_format
