#include "host/ceiling_file.h"

#include <optional>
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

}  // namespace

Result<> CeilingFile::load_slots(std::vector<Calibration>& generations) {
  CURLEW_ASSIGN_OR_RETURN(const std::optional<Bytes> bytes,
                          file_system_.read_file(kCeilingFileName, kSlotCount * kSlotSize));
  std::optional<Calibration> newest;
  for (std::size_t index = 0; bytes && index * kSlotSize < bytes->size(); ++index) {
    ByteReader reader(ByteView(*bytes).subspan(index * kSlotSize));
    if (Result<Calibration> slot = decode_calibration(reader.read_sized_bytes());
        slot && (!newest || slot->sequence > newest->sequence)) {
      newest = std::move(*slot);
      next_slot_index_ = (index + 1) % kSlotCount;
    }
  }
  if (newest && (generations.empty() || newest->sequence > generations.front().sequence)) {
    if (!generations.empty()) {
      complete_slot(*newest, generations.front());
    }
    generations.insert(generations.begin(), std::move(*newest));
  }
  return {};
}

Result<> CeilingFile::reserve_slots() {
  return file_system_.reserve_file(kCeilingFileName, kSlotCount * kSlotSize);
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
