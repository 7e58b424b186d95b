#include "host/ceiling_file.h"

#include <algorithm>
#include <cerrno>
#include <optional>
#include <tuple>
#include <utility>

namespace curlew {
namespace {

constexpr const char* kCeilingFileName = "ceiling";
/// A torn write damages at most one physical sector.
constexpr std::size_t kSlotSize = 4096;
constexpr std::size_t kSlotCount = 2;

/// Adds the learned state of `older` to `slot`.
void complete_slot(Calibration& slot, const Calibration& older) {
  if (older.counter_identity.machine_id != slot.counter_identity.machine_id) {
    return;
  }
  // A disproved declaration stays ignored in any case.
  slot.servers = older.servers;
  if (older.counter_identity == slot.counter_identity && older.epochs == slot.epochs &&
      older.leap_state.offset == slot.leap_state.offset) {
    slot.tolerated_liar_count = older.tolerated_liar_count;
    slot.envelope = older.envelope;
    slot.route_floors = older.route_floors;
    slot.is_untraceable = older.is_untraceable;
    slot.rate = older.rate;
    slot.estimator_rate = older.estimator_rate;
    slot.estimator_state = older.estimator_state;
    slot.format_version = older.format_version;
  } else {
    for (SavedServer& server : slot.servers) {
      server.identity.path_address.clear();
      server.identity.destinations.clear();
    }
  }
}

/// Sequence numbers alone are no order, because a rollback or a replaced directory repeats them.
bool is_newer_slot(const Calibration& slot, const Calibration& other) {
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
  std::optional<Calibration> newest;
  std::uint64_t max_sequence = 0;
  for (std::size_t index = 0; bytes && index * kSlotSize < bytes->size(); ++index) {
    ByteReader reader(ByteView(*bytes).subspan(index * kSlotSize));
    Result<Calibration> slot = decode_calibration(reader.read_sized_bytes());
    if (!slot) {
      continue;
    }
    may_have_slots_ = true;
    max_sequence = std::max(max_sequence, slot->sequence);
    if (newest ? is_newer_slot(*slot, *newest)
               : generations.empty() || is_newer_slot(*slot, generations.front())) {
      newest = std::move(*slot);
      next_slot_index_ = (index + 1) % kSlotCount;
    }
  }
  if (newest) {
    if (!generations.empty()) {
      complete_slot(*newest, generations.front());
    }
    generations.insert(generations.begin(), std::move(*newest));
  }
  if (!generations.empty()) {
    // The next save then outranks each stale slot.
    generations.front().sequence = std::max(generations.front().sequence, max_sequence);
  }
  return {};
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
  calibration.servers.clear();
  calibration.estimator_state.clear();
  calibration.envelope.reset();
  Bytes record;
  encode_calibration(calibration, record);
  Bytes slot;
  ByteWriter(slot).write_sized_bytes(record);
  if (slot.size() > kSlotSize) {
    return make_failure("a ceiling record has at most {} bytes, got {}", kSlotSize, slot.size());
  }
  CURLEW_RETURN_IF_ERROR(file_system_.overwrite_reserved_file(next_slot_index_ * kSlotSize, slot));
  next_slot_index_ = (next_slot_index_ + 1) % kSlotCount;
  return {};
}

}  // namespace curlew
