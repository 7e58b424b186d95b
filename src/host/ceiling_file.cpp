#include "host/ceiling_file.h"

#include <algorithm>
#include <cerrno>
#include <iterator>
#include <optional>
#include <tuple>
#include <utility>

namespace curlew {
namespace {

/// A torn write damages at most one physical sector.
constexpr std::size_t kSlotSize = 4096;
constexpr std::size_t kSlotCount = 2;

struct Slot {
  Calibration record;
  /// The CRC-32 of the calibration that was the newest when the slot was written.
  std::uint32_t base_checksum = 0;
};

/// Returns whether the learned state of `older` still describes the oscillator of `slot`.
bool has_same_oscillator(const Calibration& slot, const Calibration& older) {
  return older.counter_identity.source_name == slot.counter_identity.source_name &&
         older.counter_identity.nominal_ticks_per_second ==
             slot.counter_identity.nominal_ticks_per_second &&
         older.epochs.value_or(StateEpochs{}).rate == slot.epochs.value_or(StateEpochs{}).rate;
}

/// Adds the learned state of `older` to `slot`.
void complete_slot(Calibration& slot, const Calibration& older) {
  if (older.counter_identity.machine_id != slot.counter_identity.machine_id) {
    return;
  }
  // A disproved declaration stays ignored in any case.
  slot.servers = older.servers;
  const bool is_current = older.counter_identity == slot.counter_identity &&
                          older.epochs == slot.epochs &&
                          older.leap_state.offset == slot.leap_state.offset;
  // A state without a rate has less than a slot with one.
  const bool has_state =
      is_current || (has_same_oscillator(slot, older) && (older.rate || !slot.rate));
  if (has_state) {
    slot.tolerated_liar_count = older.tolerated_liar_count;
    slot.envelope = older.envelope;
    slot.route_floors = older.route_floors;
    slot.is_untraceable = older.is_untraceable;
    slot.rate = older.rate;
    slot.estimator_rate = older.estimator_rate;
    slot.estimator_state = older.estimator_state;
    slot.format_version = older.format_version;
    slot.has_outdated_state = !is_current;
  }
  for (SavedServer& server : slot.servers) {
    if (!has_state) {
      server.identity.path_address.clear();
    }
    if (!is_current) {
      server.identity.destinations.clear();
    }
  }
}

/// Sequence numbers order only what follows one calibration, because a rollback or a replaced
/// directory repeats them.
bool is_newer_slot(const Slot& candidate, const Slot& newest) {
  const Calibration& slot = candidate.record;
  const Calibration& other = newest.record;
  if (candidate.base_checksum == newest.base_checksum) {
    return slot.sequence > other.sequence;
  }
  const bool is_later_in_boot =
      slot.counter_identity == other.counter_identity && slot.saved_counter > other.saved_counter;
  // A consent to a backward jump lowers the ceiling.
  return slot.sequence > other.sequence ? is_later_in_boot || slot.ceiling >= other.ceiling
                                        : is_later_in_boot && slot.ceiling > other.ceiling;
}

}  // namespace

Result<> CeilingFile::load_slots(std::vector<Calibration>& generations) {
  CURLEW_ASSIGN_OR_RETURN(const std::optional<Bytes> bytes,
                          file_system_.read_file(kCeilingFileName, kSlotCount * kSlotSize));
  std::optional<Slot> newest;
  if (!generations.empty()) {
    newest = {generations.front(), base_checksum_};
  }
  bool is_slot_newest = false;
  std::uint64_t max_sequence = 0;
  for (std::size_t index = 0; bytes && index * kSlotSize < bytes->size(); ++index) {
    ByteReader reader(ByteView(*bytes).subspan(index * kSlotSize));
    Result<Calibration> record = decode_calibration(reader.read_sized_bytes());
    if (!record) {
      continue;
    }
    Slot slot{std::move(*record), reader.read_number<std::uint32_t>()};
    may_have_slots_ = true;
    max_sequence = std::max(max_sequence, slot.record.sequence);
    if (!newest || is_newer_slot(slot, *newest)) {
      newest = std::move(slot);
      is_slot_newest = true;
      next_slot_index_ = (index + 1) % kSlotCount;
    }
  }
  if (newest && is_slot_newest) {
    Calibration& record = newest->record;
    if (!generations.empty()) {
      complete_slot(record, generations.front());
    }
    generations.insert(generations.begin(), std::move(record));
  }
  if (!generations.empty()) {
    // The next save then outranks each stale slot.
    generations.front().sequence = std::max(generations.front().sequence, max_sequence);
  }
  return {};
}

void CeilingFile::record_calibration(ByteView encoded_calibration) {
  const std::size_t size = std::min(encoded_calibration.size(), sizeof base_checksum_);
  base_checksum_ = ByteReader(encoded_calibration.last(size)).read_number<std::uint32_t>();
}

Result<> CeilingFile::reserve_slots() {
  CURLEW_RETURN_IF_ERROR(file_system_.reserve_file(kCeilingFileName, kSlotCount * kSlotSize));
  may_have_slots_ = true;
  return {};
}

void CeilingFile::reuse_blocks_of(const std::string& spare_name) {
  errno = 0;
  if (!may_have_slots_ && !reserve_slots() && (errno == ENOSPC || errno == EDQUOT)) {
    // After a failure, save_ceiling() reports that the file has no space.
    std::ignore = file_system_.rename_file(spare_name, kCeilingFileName);
  }
}

Result<> CeilingFile::save_ceiling(ByteView encoded_calibration) {
  CURLEW_RETURN_IF_ERROR(reserve_slots());
  CURLEW_ASSIGN_OR_RETURN(Calibration calibration, decode_calibration(encoded_calibration));
  std::ranges::move(select_distrusted_servers(std::exchange(calibration.servers, {})),
                    std::back_inserter(calibration.distrusted_servers));
  calibration.estimator_state.clear();
  calibration.envelope.reset();
  Bytes record;
  encode_calibration(calibration, record);
  Bytes slot;
  ByteWriter writer(slot);
  writer.write_sized_bytes(record);
  writer.write_number(base_checksum_);
  if (slot.size() > kSlotSize) {
    return make_failure("a ceiling record has at most {} bytes, got {}", kSlotSize, slot.size());
  }
  CURLEW_RETURN_IF_ERROR(file_system_.overwrite_reserved_file(next_slot_index_ * kSlotSize, slot));
  next_slot_index_ = (next_slot_index_ + 1) % kSlotCount;
  return {};
}

}  // namespace curlew
