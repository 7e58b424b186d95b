#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/sim/fault_schedule.h"
#include "bench/sim/random.h"
#include "common/file_system.h"

namespace curlew::sim {

/// The files of a state directory, by name.
using DiskImage = std::map<std::string, Bytes>;

/// Changes a few bytes at random indexes, at least one unless `contents` is empty.
void corrupt_bytes(Bytes& contents, Random& random);

/// Returns what a daemon finds in place of `image` at `start`, whose disk is not kept. A stale disk
/// is moved out of `snapshots`.
[[nodiscard]] DiskImage replace_disk_image(DiskImage image, const HostFault& start,
                                           std::map<ScenarioTime, DiskImage>& snapshots,
                                           Random& random);

/// A state directory in memory that loses everything unsynced at a power loss.
class SimulatedDisk final : public FileSystem {
 public:
  Result<std::optional<Bytes>> read_file(const std::string& name,
                                         std::size_t max_byte_count) override;
  Result<> write_file(const std::string& name, ByteView contents) override;
  Result<> sync_file(const std::string& name) override;
  Result<> rename_file(const std::string& old_name, const std::string& new_name) override;
  Result<> sync_directory() override;
  Result<> reserve_file(const std::string& name, std::size_t byte_count) override;
  Result<> overwrite_reserved_file(std::size_t offset, ByteView contents) override;

  /// kFull fails the writes that need space, and kError fails every modification; reads always
  /// succeed. A call cannot block in virtual time, so kStall fails syncs: the caller defers a save
  /// that should wait.
  void set_fault_mode(std::optional<DiskFaultMode> mode) { fault_mode_ = mode; }
  [[nodiscard]] bool has_fault() const { return fault_mode_.has_value(); }
  [[nodiscard]] bool is_stalled() const { return fault_mode_ == DiskFaultMode::kStall; }

  /// After `call_count` more modifications, the rest fail without effect, as if the caller had been
  /// killed. std::nullopt removes the limit.
  void limit_calls(std::optional<std::size_t> call_count) { remaining_call_count_ = call_count; }

  void lose_power();

  [[nodiscard]] DiskImage get_image() const;
  /// Replaces all files durably.
  void restore_image(const DiskImage& image);

 private:
  struct Inode {
    Bytes contents;
    bool is_synced = false;
  };

  /// A null inode means that the name does not exist.
  struct Entry {
    std::string name;
    std::shared_ptr<Inode> inode;
    std::shared_ptr<Inode> durable_inode;
  };

  Entry& get_entry(const std::string& name);
  Result<> begin_modification(bool is_sync);

  std::vector<Entry> entries_;
  std::string reserved_name_;
  std::optional<DiskFaultMode> fault_mode_;
  std::optional<std::size_t> remaining_call_count_;
};

}  // namespace curlew::sim
