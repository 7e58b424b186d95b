#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "bench/score/run_description.h"
#include "bench/score/tally.h"
#include "common/byte_stream.h"

namespace curlew {

struct BatchKey {
  std::string run_id;
  std::uint32_t shard_index = 0;
  /// Distinguishes two starts of one shard. Empty in batches of store versions 1 and 2.
  std::string start_id;
  std::uint32_t sequence = 0;

  auto operator<=>(const BatchKey&) const = default;
};

/// Returns the key of the header that precedes `key`, which identifies one start of a shard.
[[nodiscard]] BatchKey get_header_key(BatchKey key);

/// Returns text such as "batch 3 of shard 0 of run 20270108-041953-7f3a9c".
[[nodiscard]] std::string describe_batch(const BatchKey& key);

/// Returns 128 random bits as hexadecimal text.
[[nodiscard]] std::string generate_random_id();

/// The unit that a store commits. A shard's batch 0 holds a ShardHeader, its last batch holds its
/// wall time, and each one between holds a Tally.
struct Batch {
  BatchKey key;
  bool is_last = false;
  std::uint32_t checksum = 0;
  Bytes payload;

  bool operator==(const Batch&) const = default;
};

struct ShardHeader {
  UnixTime start_time;
  RunDescription run;
};

/// Covers the key, `is_last` and the payload.
[[nodiscard]] std::uint32_t compute_checksum(const Batch& batch);

[[nodiscard]] Bytes encode_shard_header(const ShardHeader& header);
[[nodiscard]] Bytes encode_tally(const Tally& tally);
[[nodiscard]] Bytes encode_wall_time(Duration wall_time);

/// Takes time in proportion to `payload`, and not to the run's host count. Returns false for a
/// malformed payload, a part of which `tally` may then have.
[[nodiscard]] bool merge_encoded_tally(ByteView payload, Tally& tally);

// Each decoder returns std::nullopt for a malformed payload.
[[nodiscard]] std::optional<ShardHeader> decode_shard_header(ByteView payload);
[[nodiscard]] std::optional<Tally> decode_tally(ByteView payload, const RunDescription& run);
[[nodiscard]] std::optional<Duration> decode_wall_time(ByteView payload);

}  // namespace curlew
