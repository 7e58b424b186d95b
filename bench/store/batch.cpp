#include "bench/store/batch.h"

#include <fmt/core.h>

#include <chrono>
#include <random>

#include "bench/score/tally_data.h"
#include "bench/store/batch_format.h"
#include "common/checksum.h"

namespace curlew {
namespace {

// These limits exceed those of a scenario. They bound the work of scoring a decoded run.
constexpr std::uint64_t kMaxHostCount = 10'000'000;
constexpr Duration kMaxDuration = std::chrono::years{2};

/// A tally of version 1 has no tag. It starts with a host index, which is below kMaxHostCount.
constexpr std::uint64_t kTallyVersion2Tag = (std::uint64_t{1} << 32) + 2;
constexpr std::uint64_t kTallyVersion3Tag = kTallyVersion2Tag + 1;
constexpr std::uint64_t kTallyVersion4Tag = kTallyVersion2Tag + 2;
constexpr std::uint64_t kTallyVersion5Tag = kTallyVersion2Tag + 3;

Bytes encode_fields(const auto&... fields) {
  Bytes payload;
  ByteWriter writer(payload);
  batch_format::Encoder{writer}(fields...);
  return payload;
}

template <typename Decoder = batch_format::Decoder>
bool decode_fields(ByteView payload, auto&... fields) {
  ByteReader reader(payload);
  Decoder{reader}(fields...);
  return !reader.has_failed() && reader.get_remaining_size() == 0;
}

bool is_within_limits(const RunDescription& run) {
  std::uint64_t host_count = 0;
  for (const SiteDescription& site : run.sites) {
    host_count += site.host_count;
  }
  return host_count <= kMaxHostCount && run.warmup >= Duration{} && run.warmup <= run.duration &&
         run.duration <= kMaxDuration;
}

}  // namespace

BatchKey get_header_key(BatchKey key) {
  key.sequence = 0;
  return key;
}

std::string describe_batch(const BatchKey& key) {
  return fmt::format("batch {} of shard {} of run {}", key.sequence, key.shard_index, key.run_id);
}

std::string generate_random_id() {
  std::random_device device("/dev/urandom");
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

std::uint32_t compute_checksum(const Batch& batch) {
  Bytes bytes =
      encode_fields(batch.key.run_id, batch.key.shard_index, batch.key.sequence, batch.is_last);
  ByteWriter(bytes).write_bytes(batch.payload);
  bytes.insert(bytes.end(), batch.key.start_id.begin(), batch.key.start_id.end());
  return compute_crc32(bytes);
}

Bytes encode_shard_header(const ShardHeader& header) {
  return encode_fields(header.start_time.time_since_epoch(), header.run);
}

Bytes encode_tally(const Tally& tally) {
  return encode_fields(kTallyVersion5Tag, tally.get_data());
}

Bytes encode_wall_time(Duration wall_time) { return encode_fields(wall_time); }

std::optional<ShardHeader> decode_shard_header(ByteView payload) {
  Duration since_epoch{};
  RunDescription run;
  if (!decode_fields(payload, since_epoch, run) || !is_within_limits(run)) {
    return std::nullopt;
  }
  return ShardHeader{.start_time = UnixTime{since_epoch}, .run = std::move(run)};
}

bool merge_encoded_tally(ByteView payload, Tally& tally) {
  ByteReader reader(payload);
  std::uint64_t tag = 0;
  batch_format::Decoder{reader}(tag);
  const auto decode_untagged = [&](auto&... fields) {
    return decode_fields<batch_format::DenseDecoder>(payload, fields...);
  };
  const auto decode_tagged = [&](auto&... fields) { return decode_untagged(tag, fields...); };
  TallyData& data = tally.get_data();
  if (tag == kTallyVersion5Tag) {
    return decode_fields(payload, tag, data);
  }
  if (tag == kTallyVersion4Tag) {
    return decode_tagged(data);
  }
  if (tag == kTallyVersion3Tag) {
    return std::apply(decode_tagged, TallyData::tie_version_3_fields(data));
  }
  if (tag == kTallyVersion2Tag) {
    return std::apply(decode_tagged, TallyData::tie_version_2_fields(data));
  }
  return std::apply(decode_untagged, TallyData::tie_version_1_fields(data));
}

std::optional<Tally> decode_tally(ByteView payload, const RunDescription& run) {
  Tally tally(run);
  return merge_encoded_tally(payload, tally) ? std::optional{std::move(tally)} : std::nullopt;
}

std::optional<Duration> decode_wall_time(ByteView payload) {
  Duration wall_time{};
  return decode_fields(payload, wall_time) ? std::optional{wall_time} : std::nullopt;
}

}  // namespace curlew
