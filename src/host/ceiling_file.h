#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "common/file_system.h"
#include "host/calibration.h"

namespace curlew {

inline constexpr const char* kCeilingFileName = "ceiling";

/// Keeps the ceiling durable while no calibration can be written, as on a full disk or without a
/// free descriptor. It has two preallocated slots, each for all that a calibration
/// says against an answer: its ceiling, its leap state and its distrust. Not thread-safe.
class CeilingFile {
 public:
  /// `file_system` must outlive this object.
  explicit CeilingFile(FileSystem& file_system) : file_system_(file_system) {}

  /// Call with each calibration that becomes the newest one in the directory, also before
  /// load_slots(). It is empty if there is none.
  void record_calibration(ByteView encoded_calibration);

  /// If a slot is newer than all of `generations`, inserts it at their front, with what the newest
  /// of them adds to it. Fails if the file exists and cannot be read.
  [[nodiscard]] Result<> load_slots(std::vector<Calibration>& generations);

  /// Allocates the file and keeps it open, unless that has been done.
  [[nodiscard]] Result<> reserve_slots();

  /// If the file has no slots, and the disk no space for them, renames `spare_name` to it.
  void reuse_blocks_of(const std::string& spare_name);

  /// Durably overwrites the older slot with a part of `encoded_calibration`.
  [[nodiscard]] Result<> save_ceiling(ByteView encoded_calibration);

 private:
  FileSystem& file_system_;
  /// The other slot has the latest durable ceiling, if any does.
  std::size_t next_slot_index_ = 0;
  std::uint32_t base_checksum_ = 0;
  bool may_have_slots_ = false;
};

}  // namespace curlew
