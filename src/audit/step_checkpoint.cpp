#include "audit/step_checkpoint.h"

#include <array>
#include <bit>

#include "common/checksum.h"
#include "common/field_codec.h"

namespace curlew {
namespace {

constexpr std::uint32_t kCheckpointVersion = 1;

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

void visit_fields(MaybeConst<StepCheckpoint> auto& checkpoint, auto& visitor) {
  visitor(checkpoint.run_key.boot_id, checkpoint.run_key.source_name, checkpoint.run_key.run_id,
          checkpoint.end_counter, checkpoint.steps, checkpoint.last_answering_segment,
          checkpoint.contradicted_segment, checkpoint.last_fresh_segment,
          checkpoint.has_contradiction_alarm);
}

}  // namespace

Bytes encode_step_checkpoint(StepCheckpoint checkpoint) {
  std::vector<TimeStep>& steps = checkpoint.steps;
  if (steps.empty() && checkpoint.last_answering_segment.span_ticks == 0) {
    return {};
  }
  if (steps.size() > CheckpointFormat::kMaxElementCount) {
    steps.erase(steps.begin(), steps.end() - CheckpointFormat::kMaxElementCount);
  }
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldEncoder<CheckpointFormat>{writer}(kCheckpointVersion, checkpoint);
  writer.write_number(compute_crc32(bytes));
  return bytes;
}

std::optional<StepCheckpoint> decode_step_checkpoint(ByteView bytes) {
  StepCheckpoint checkpoint;
  if (bytes.empty()) {
    return checkpoint;
  }
  ByteReader reader(bytes);
  reader.require_valid(reader.read_number<std::uint32_t>() == kCheckpointVersion);
  FieldDecoder<CheckpointFormat>{reader}(checkpoint);
  const ByteView checked_bytes = bytes.first(bytes.size() - reader.get_remaining_size());
  reader.require_valid(reader.read_number<std::uint32_t>() == compute_crc32(checked_bytes));
  return reader.has_failed() ? std::nullopt : std::optional{std::move(checkpoint)};
}

}  // namespace curlew
