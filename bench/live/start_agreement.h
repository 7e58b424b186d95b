#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/byte_stream.h"
#include "common/units.h"

namespace curlew {

/// What the shards of one run share.
struct RunStart {
  std::string run_id;
  /// Time since the start.
  Duration elapsed{};

  bool operator==(const RunStart&) const = default;
};

/// The status that each shard sends periodically to every other. bench/docs/live.md has the
/// layout.
struct Beacon {
  /// Checksum of the scenario and the options that must be equal on all shards.
  std::uint32_t configuration_digest = 0;
  std::uint32_t shard_index = 0;
  /// Unset while the shard waits for the start.
  std::optional<RunStart> start;

  bool operator==(const Beacon&) const = default;
};

[[nodiscard]] Bytes encode_beacon(const Beacon& beacon);
[[nodiscard]] std::optional<Beacon> decode_beacon(ByteView bytes);

/// Decides which shard starts a run, and when. Times are measured from the moment at which this
/// shard became ready.
class StartAgreement {
 public:
  StartAgreement(std::size_t shard_index, std::size_t shard_count, Duration timeout);

  /// Notes a beacon of `shard_index`, which must be less than `shard_count`.
  void record_waiting_shard(std::size_t shard_index, Duration now);

  /// Returns true if no shard with a lower index is waiting, and either all shards are waiting or
  /// the timeout has expired.
  [[nodiscard]] bool should_start_run(Duration now) const;

  /// Includes this shard.
  [[nodiscard]] std::size_t count_waiting_shards(Duration now) const;

 private:
  [[nodiscard]] bool is_shard_waiting(std::size_t shard_index, Duration now) const;

  std::size_t shard_index_;
  Duration timeout_;
  std::vector<std::optional<Duration>> last_beacon_times_;
};

}  // namespace curlew
