#include "audit/legacy_checkpoint.h"

#include <fcntl.h>

#include <algorithm>
#include <limits>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "history/history_file.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

struct CheckpointFormat : FixedWidthFormat {
  using ElementCount = std::uint32_t;
};

using CheckpointDecoder = FieldDecoder<CheckpointFormat>;

/// A field that the audit does not need.
template <std::size_t kByteCount>
struct SkippedBytes {};

template <std::size_t kByteCount>
void decode_field(SkippedBytes<kByteCount>& /*field*/, CheckpointDecoder& decoder) {
  std::ignore = decoder.get_reader().read_bytes(kByteCount);
}

template <typename... Fields>
void skip_fields(CheckpointDecoder& decoder) {
  std::tuple<Fields...> fields;
  std::apply(decoder, fields);
}

void decode_field(Period& period, CheckpointDecoder& decoder) {
  decoder(period.begin, period.end);
  period = period.intersect_with(kAllTime);
}

void decode_field(DeclarationDisproof& disproof, CheckpointDecoder& decoder) {
  std::string group;
  UnixTime time;
  decoder(disproof.server_name, group, disproof.addresses, disproof.declared_round_trip,
          disproof.round_trip, time);
}

void decode_field(RecordedUse& use, CheckpointDecoder& decoder) {
  MinDelays& delays = use.server.declarations.min_delays;
  decoder(use.server.name, use.addresses, delays.forward, delays.reverse, use.period,
          use.liar_count);
  const auto [min_delay, max_delay] = std::minmax(delays.forward, delays.reverse);
  decoder.get_reader().require_valid(min_delay >= Duration::zero() && max_delay < kTimestampLimit);
}

/// Adds the time that each open step contradicts.
void decode_steps(CheckpointDecoder& decoder, LegacyCheckpoint& checkpoint) {
  decoder.decode_elements([&] {
    double size_ns = 0;
    double uncertainty_ns = 0;
    UnixTime next_time;
    decoder(size_ns, uncertainty_ns, next_time);
    // That value stands for missing files, which are no evidence.
    if (uncertainty_ns != std::numeric_limits<double>::lowest()) {
      checkpoint.has_open_step = true;
      const UnixTime end = add_to_time(next_time.time_since_epoch().count(), -size_ns);
      checkpoint.contradicted_periods.push_back({FailureCause::kServerStep, {kAllTime.begin, end}});
    }
  });
}

Result<LegacyCheckpoint> read_legacy_checkpoint(const std::filesystem::path& path) {
  constexpr std::size_t kMaxFileSize = std::size_t{1} << 20;
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_NONBLOCK));
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(file, kMaxFileSize, path));
  if (std::optional<LegacyCheckpoint> checkpoint = decode_legacy_checkpoint(bytes)) {
    return std::move(*checkpoint);
  }
  return make_input_error("{}: corrupt checkpoint; time steps in the deleted files are unknown",
                          path.string());
}

}  // namespace

std::optional<LegacyCheckpoint> decode_legacy_checkpoint(ByteView bytes) {
  using SkippedSegment = SkippedBytes<sizeof(Segment)>;
  LegacyCheckpoint checkpoint;
  if (bytes.empty()) {
    return checkpoint;
  }
  ByteReader reader(bytes);
  CheckpointDecoder decoder(reader);
  const auto decode_periods = [&](FailureCause cause) {
    decoder.decode_elements(
        [&] { decoder(checkpoint.contradicted_periods.emplace_back(cause, Period{}).second); });
  };
  const auto version = reader.read_number<std::uint32_t>();
  reader.require_valid(version >= 1 && version <= 4);
  decoder(checkpoint.run_key.boot_id, checkpoint.run_key.source_name, checkpoint.run_key.run_id);
  skip_fields<CounterTicks>(decoder);
  decode_steps(decoder, checkpoint);
  skip_fields<SkippedSegment, std::optional<SkippedSegment>, SkippedSegment, bool>(decoder);
  if (version >= 2) {
    skip_fields<std::optional<CounterTicks>, double, std::optional<SkippedBytes<32>>,
                std::optional<SkippedBytes<sizeof(Segment) + 17>>, CounterTicks,
                std::optional<Period>, std::string>(decoder);
    decode_periods(FailureCause::kServerStep);
  }
  if (version >= 3) {
    decode_periods(FailureCause::kFaultModel);
    decode_periods(FailureCause::kCounterDiscontinuity);
    decoder(checkpoint.disproofs);
  }
  if (version >= 4) {
    std::optional<UnixTime> overflow_end;
    decoder(checkpoint.declaration_uses, checkpoint.holdover_begin, overflow_end);
    checkpoint.contradicted_periods.push_back(
        {FailureCause::kFalseDeclarations,
         {kAllTime.begin, overflow_end.value_or(kAllTime.begin)}});
  }
  const ByteView checked_bytes = bytes.first(bytes.size() - reader.get_remaining_size());
  reader.require_valid(reader.read_number<std::uint32_t>() == compute_crc32(checked_bytes));
  return reader.has_failed() ? std::nullopt : std::optional{std::move(checkpoint)};
}

std::vector<LegacyCheckpoint> read_legacy_checkpoints(
    std::span<const std::filesystem::path> state_directories, std::vector<std::string>& defects) {
  std::vector<LegacyCheckpoint> checkpoints;
  for (const std::filesystem::path& state_directory : state_directories) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(state_directory / kHistoryDirectoryName, error),
         end;
         !error && entry != end; entry.increment(error)) {
      if (entry->path().extension() == ".oldest") {
        const Result<LegacyCheckpoint> checkpoint = read_legacy_checkpoint(entry->path());
        checkpoints.push_back(checkpoint.value_or(LegacyCheckpoint{.has_open_step = true}));
        if (!checkpoint) {
          defects.push_back(checkpoint.error().message);
        }
      }
    }
  }
  return checkpoints;
}

}  // namespace curlew
