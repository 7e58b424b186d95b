#include "bench/sim/simulated_disk.h"

#include <algorithm>
#include <cerrno>
#include <utility>

namespace curlew::sim {

void corrupt_bytes(Bytes& contents, Random& random) {
  // One byte in each quarter, so that two changes cannot cancel.
  const std::size_t part_size = contents.size() / 4 + 1;
  for (std::size_t start = 0; start < contents.size(); start += part_size) {
    const std::size_t index =
        start + random.draw_index(std::min(part_size, contents.size() - start));
    contents[index] ^= static_cast<std::uint8_t>(1 + random.draw_index(UINT8_MAX));
  }
}

DiskImage replace_disk_image(DiskImage image, const HostFault& start,
                             std::map<ScenarioTime, DiskImage>& snapshots, Random& random) {
  if (start.disk == DiskState::kEmpty) {
    return {};
  }
  if (start.disk == DiskState::kStale) {
    return std::move(snapshots[start.snapshot_time]);
  }
  for (auto& [name, contents] : image) {
    corrupt_bytes(contents, random);
  }
  return image;
}

Result<std::optional<Bytes>> SimulatedDisk::read_file(const std::string& name,
                                                      std::size_t max_byte_count) {
  const Inode* inode = get_entry(name).inode.get();
  if (inode == nullptr) {
    return std::optional<Bytes>{};
  }
  Bytes contents = inode->contents;
  contents.resize(std::min(contents.size(), max_byte_count));
  return contents;
}

Result<> SimulatedDisk::write_file(const std::string& name, ByteView contents) {
  CURLEW_RETURN_IF_ERROR(begin_modification(false));
  const std::shared_ptr<Inode>& inode = get_entry(name).inode = std::make_shared<Inode>();
  if (fault_mode_ == DiskFaultMode::kFull) {
    return make_failure("{}: no space left on simulated disk", name);
  }
  inode->contents.assign(contents.begin(), contents.end());
  return {};
}

Result<> SimulatedDisk::sync_file(const std::string& name) {
  CURLEW_RETURN_IF_ERROR(begin_modification(true));
  get_entry(name).inode->is_synced = true;
  return {};
}

Result<> SimulatedDisk::rename_file(const std::string& old_name, const std::string& new_name) {
  CURLEW_RETURN_IF_ERROR(begin_modification(false));
  std::shared_ptr<Inode> inode = std::exchange(get_entry(old_name).inode, nullptr);
  if (inode == nullptr) {
    return make_failure("{}: no such file on simulated disk", old_name);
  }
  get_entry(new_name).inode = std::move(inode);
  return {};
}

Result<> SimulatedDisk::sync_directory() {
  CURLEW_RETURN_IF_ERROR(begin_modification(true));
  for (Entry& entry : entries_) {
    entry.durable_inode = entry.inode;
  }
  return {};
}

Result<> SimulatedDisk::reserve_file(const std::string& name, std::size_t /*byte_count*/) {
  if (Entry& entry = get_entry(name); entry.inode == nullptr) {
    CURLEW_RETURN_IF_ERROR(begin_modification(true));
    if (fault_mode_ == DiskFaultMode::kFull) {
      errno = ENOSPC;
      return make_errno_failure("cannot reserve {} on the simulated disk", name);
    }
    // The file grows at its first use, which saves the memory of a large fleet.
    entry.inode = entry.durable_inode = std::make_shared<Inode>(Inode{.is_synced = true});
  }
  reserved_name_ = name;
  return {};
}

Result<> SimulatedDisk::overwrite_reserved_file(std::size_t offset, ByteView contents) {
  CURLEW_RETURN_IF_ERROR(begin_modification(true));
  Bytes& bytes = get_entry(reserved_name_).inode->contents;
  bytes.resize(std::max(bytes.size(), offset + contents.size()));
  std::ranges::copy(contents, bytes.begin() + static_cast<std::ptrdiff_t>(offset));
  return {};
}

void SimulatedDisk::lose_power() {
  for (Entry& entry : entries_) {
    entry.inode = entry.durable_inode;
    if (entry.inode != nullptr && !entry.inode->is_synced) {
      entry.inode->contents.clear();
    }
  }
}

DiskImage SimulatedDisk::get_image() const {
  DiskImage image;
  for (const Entry& entry : entries_) {
    if (entry.inode != nullptr) {
      image[entry.name] = entry.inode->contents;
    }
  }
  return image;
}

void SimulatedDisk::restore_image(const DiskImage& image) {
  entries_.clear();
  for (const auto& [name, contents] : image) {
    const auto inode = std::make_shared<Inode>(Inode{contents, true});
    entries_.push_back({name, inode, inode});
  }
}

SimulatedDisk::Entry& SimulatedDisk::get_entry(const std::string& name) {
  const auto match = std::ranges::find(entries_, name, &Entry::name);
  return match != entries_.end() ? *match : entries_.emplace_back(Entry{name});
}

Result<> SimulatedDisk::begin_modification(bool is_sync) {
  if (remaining_call_count_ == 0 || fault_mode_ == DiskFaultMode::kError ||
      (is_sync && is_stalled())) {
    return make_failure("input/output error on simulated disk");
  }
  if (remaining_call_count_) {
    --*remaining_call_count_;
  }
  return {};
}

}  // namespace curlew::sim
