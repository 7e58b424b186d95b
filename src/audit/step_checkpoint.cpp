#include "audit/step_checkpoint.h"

#include <array>
#include <bit>
#include <functional>

#include "client/segment_builder.h"
#include "common/checksum.h"
#include "common/field_codec.h"
#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

constexpr std::uint32_t kCheckpointVersion = 4;

struct CheckpointFormat : FixedWidthFormat {
  using ElementCount = std::uint32_t;
  /// An older step can be undone only after this many later ones are.
  static constexpr std::size_t kMaxElementCount = 1024;
};

void encode_field(const Segment& segment, auto& encoder) {
  for (const auto byte : std::bit_cast<std::array<std::uint8_t, sizeof(Segment)>>(segment)) {
    encoder(byte);
  }
}

void decode_field(Segment& segment, FieldDecoder<CheckpointFormat>& decoder) {
  std::ranges::copy(decoder.get_reader().read_bytes(sizeof(Segment)),
                    reinterpret_cast<std::uint8_t*>(&segment));
}

void visit_fields(MaybeConst<TimeStep> auto& step, auto& visitor) {
  visitor(step.size_ns, step.uncertainty_ns, step.next_time);
}

void visit_fields(MaybeConst<Period> auto& period, auto& visitor) {
  visitor(period.begin, period.end);
}

void visit_fields(MaybeConst<ClockSample> auto& sample, auto& visitor) {
  visitor(sample.counter.earliest, sample.counter.latest, sample.system_time_ns,
          sample.monotonic_time_ns);
}

void visit_fields(MaybeConst<SegmentInterval> auto& interval, auto& visitor) {
  visitor(interval.first_segment, interval.elapsed_ns, interval.uncertainty_ns,
          interval.is_lower_limit);
}

void visit_fields(MaybeConst<CounterChangeState> auto& state, auto& visitor) {
  visitor(state.nominal_ns_per_tick, state.last_sample, state.interval, state.interval_end_counter);
}

void visit_fields(MaybeConst<DeclarationDisproof> auto& disproof, auto& visitor) {
  visitor(disproof.server_name, disproof.group, disproof.addresses, disproof.declared_round_trip,
          disproof.round_trip, disproof.time);
}

void visit_fields(MaybeConst<DeclarationUse> auto& use, auto& visitor) {
  auto& delays = use.server.declarations.min_delays;
  visitor(use.server.name, use.addresses, delays.forward, delays.reverse, use.period,
          use.liar_count);
}

void visit_fields(MaybeConst<StepCheckpoint> auto& checkpoint, auto& visitor) {
  visitor(checkpoint.run_key.boot_id, checkpoint.run_key.source_name, checkpoint.run_key.run_id,
          checkpoint.end_counter, checkpoint.steps, checkpoint.last_answering_segment,
          checkpoint.contradicted_segment, checkpoint.last_fresh_segment,
          checkpoint.has_contradiction_alarm);
}

void visit_version_2_fields(MaybeConst<StepCheckpoint> auto& checkpoint, auto visitor) {
  visitor(checkpoint.boot_counter, checkpoint.counter_change_state, checkpoint.last_answer_period,
          checkpoint.machine_id, checkpoint.contradicted_periods[0]);
}

void visit_version_3_fields(MaybeConst<StepCheckpoint> auto& checkpoint, auto visitor) {
  visitor(checkpoint.contradicted_periods[1], checkpoint.contradicted_periods[2],
          checkpoint.disproofs);
}

void visit_version_4_fields(MaybeConst<StepCheckpoint> auto& checkpoint, auto visitor) {
  visitor(checkpoint.declaration_uses, checkpoint.holdover_begin, checkpoint.overflow_doubt_end);
}

/// Removes the first `entries` beyond the size limit, and raises `doubt_end` over the answers that
/// they can contradict.
template <typename Entry>
void limit_declarations(std::vector<Entry>& entries, const auto& get_end_time,
                        std::optional<UnixTime>& doubt_end) {
  const auto first_kept = entries.end() - static_cast<std::ptrdiff_t>(std::min(
                                              entries.size(), CheckpointFormat::kMaxElementCount));
  for (auto entry = entries.begin(); entry != first_kept; ++entry) {
    doubt_end = std::max(doubt_end.value_or(UnixTime::min()), get_end_time(*entry) + kLiarWindow);
  }
  entries.erase(entries.begin(), first_kept);
  for (Entry& entry : entries) {
    if (entry.addresses.size() > CheckpointFormat::kMaxElementCount) {
      entry.addresses.clear();  // It then applies to every address of its server name.
    }
  }
}

/// Returns whether no sum with a time or a delay of `use` overflows.
bool is_valid_use(const DeclarationUse& use) {
  const MinDelays& delays = use.server.declarations.min_delays;
  std::int64_t sum_ns = 0;
  return !__builtin_add_overflow(delays.forward.count(), delays.reverse.count(), &sum_ns) &&
         use.period.end <= UnixTime::max() - kLiarWindow;
}

/// Returns whether no difference with a time of `checkpoint` overflows.
bool has_valid_times(const StepCheckpoint& checkpoint) {
  const ClockSample sample = checkpoint.counter_change_state.last_sample.value_or(ClockSample{});
  const Period period = checkpoint.last_answer_period.value_or(Period{});
  const auto [min_ns, max_ns] =
      std::minmax({sample.system_time_ns, sample.monotonic_time_ns,
                   period.begin.time_since_epoch().count(), period.end.time_since_epoch().count()});
  return min_ns >= -kMaxTimeNs && max_ns < kTimestampLimit.count();
}

}  // namespace

Bytes encode_step_checkpoint(StepCheckpoint checkpoint) {
  std::vector<TimeStep>& steps = checkpoint.steps;
  if (steps.empty() && checkpoint.last_answering_segment.span_ticks == 0 &&
      !checkpoint.last_answer_period) {
    return {};
  }
  if (steps.size() > CheckpointFormat::kMaxElementCount) {
    const auto first_kept = steps.end() - CheckpointFormat::kMaxElementCount;
    if (!std::all_of(steps.begin(), first_kept, std::mem_fn(&TimeStep::is_forward))) {
      *first_kept = kUnknownSteps;
    }
    steps.erase(steps.begin(), first_kept);
  }
  for (std::vector<Period>& periods : checkpoint.contradicted_periods) {
    if (periods.size() > CheckpointFormat::kMaxElementCount) {
      const auto first_kept = periods.end() - CheckpointFormat::kMaxElementCount;
      first_kept->begin = periods.front().begin;
      periods.erase(periods.begin(), first_kept);
    }
  }
  limit_declarations(checkpoint.disproofs, std::mem_fn(&DeclarationDisproof::time),
                     checkpoint.overflow_doubt_end);
  limit_declarations(
      checkpoint.declaration_uses, [](const DeclarationUse& use) { return use.period.end; },
      checkpoint.overflow_doubt_end);
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldEncoder<CheckpointFormat>{writer}(kCheckpointVersion, checkpoint);
  visit_version_2_fields(checkpoint, FieldEncoder<CheckpointFormat>{writer});
  visit_version_3_fields(checkpoint, FieldEncoder<CheckpointFormat>{writer});
  visit_version_4_fields(checkpoint, FieldEncoder<CheckpointFormat>{writer});
  writer.write_number(compute_crc32(bytes));
  return bytes;
}

std::optional<StepCheckpoint> decode_step_checkpoint(ByteView bytes) {
  StepCheckpoint checkpoint;
  if (bytes.empty()) {
    return checkpoint;
  }
  ByteReader reader(bytes);
  const auto version = reader.read_number<std::uint32_t>();
  reader.require_valid(version >= 1 && version <= kCheckpointVersion);
  FieldDecoder<CheckpointFormat>{reader}(checkpoint);
  if (version >= 2) {
    visit_version_2_fields(checkpoint, FieldDecoder<CheckpointFormat>{reader});
    reader.require_valid(has_valid_times(checkpoint));
  }
  if (version >= 3) {
    visit_version_3_fields(checkpoint, FieldDecoder<CheckpointFormat>{reader});
  }
  if (version >= 4) {
    visit_version_4_fields(checkpoint, FieldDecoder<CheckpointFormat>{reader});
    reader.require_valid(std::ranges::all_of(checkpoint.declaration_uses, is_valid_use));
  }
  const ByteView checked_bytes = bytes.first(bytes.size() - reader.get_remaining_size());
  reader.require_valid(reader.read_number<std::uint32_t>() == compute_crc32(checked_bytes));
  return reader.has_failed() ? std::nullopt : std::optional{std::move(checkpoint)};
}

}  // namespace curlew
