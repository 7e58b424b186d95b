#include "bench/live/start_agreement.h"

namespace curlew {
namespace {

/// "CWB1".
constexpr std::uint32_t kBeaconMagic = 0x31425743;

/// A shard that was silent for this long, about 30 beacons, is considered lost.
constexpr Duration kBeaconLifetime = std::chrono::seconds{3};

/// Longer than any live run; keeps arithmetic on a received value from overflowing.
constexpr Duration kMaxElapsed = std::chrono::years{10};

}  // namespace

Bytes encode_beacon(const Beacon& beacon) {
  const RunStart start = beacon.start.value_or(RunStart{});
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(kBeaconMagic);
  writer.write_number(beacon.configuration_digest);
  writer.write_number(beacon.shard_index);
  writer.write_number(start.elapsed.count());
  bytes.insert(bytes.end(), start.run_id.begin(), start.run_id.end());
  return bytes;
}

std::optional<Beacon> decode_beacon(ByteView bytes) {
  ByteReader reader(bytes);
  reader.require_valid(reader.read_number<std::uint32_t>() == kBeaconMagic);
  Beacon beacon{.configuration_digest = reader.read_number<std::uint32_t>(),
                .shard_index = reader.read_number<std::uint32_t>()};
  const Duration elapsed{reader.read_number<std::int64_t>()};
  reader.require_valid(elapsed >= Duration::zero() && elapsed <= kMaxElapsed);
  if (const ByteView run_id = reader.read_bytes(reader.get_remaining_size()); !run_id.empty()) {
    beacon.start = RunStart{{run_id.begin(), run_id.end()}, elapsed};
  }
  return reader.has_failed() ? std::nullopt : std::optional(beacon);
}

StartAgreement::StartAgreement(std::size_t shard_index, std::size_t shard_count, Duration timeout)
    : shard_index_(shard_index), timeout_(timeout), last_beacon_times_(shard_count) {}

void StartAgreement::record_waiting_shard(std::size_t shard_index, Duration now) {
  last_beacon_times_[shard_index] = now;
}

bool StartAgreement::should_start_run(Duration now) const {
  for (std::size_t index = 0; index < shard_index_; ++index) {
    if (is_shard_waiting(index, now)) {
      return false;
    }
  }
  return count_waiting_shards(now) == last_beacon_times_.size() || now >= timeout_;
}

std::size_t StartAgreement::count_waiting_shards(Duration now) const {
  std::size_t waiting_count = 0;
  for (std::size_t index = 0; index < last_beacon_times_.size(); ++index) {
    waiting_count += is_shard_waiting(index, now) ? 1 : 0;
  }
  return waiting_count;
}

bool StartAgreement::is_shard_waiting(std::size_t shard_index, Duration now) const {
  const std::optional<Duration>& beacon_time = last_beacon_times_[shard_index];
  return shard_index == shard_index_ || (beacon_time && now - *beacon_time < kBeaconLifetime);
}

}  // namespace curlew
