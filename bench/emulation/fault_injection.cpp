#include "bench/emulation/fault_injection.h"

#include <atomic>
#include <cstdlib>
#include <cstring>
#include <thread>

namespace curlew {
namespace {

// Long enough that thousands of stalled daemons do not load the machine.
constexpr auto kStallPollInterval = std::chrono::milliseconds{200};

}  // namespace

InjectedFaults FaultFile::read_faults() {
  if (!mapping_.address) {
    mapping_ = map_read_only(path_);
  }
  // The rest of a mapped page reads as zeros. A copy that a write has torn is repeated.
  while (mapping_.address &&
         std::memcmp(text_.data(), mapping_.address.get(), text_.size() - 1) != 0) {
    std::memcpy(text_.data(), mapping_.address.get(), text_.size() - 1);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    faults_ = {static_cast<InjectedDiskFault>(text_[0]),
               Duration{std::strtoll(&text_[1], nullptr, 10)}};
  }
  return faults_;
}

Result<std::optional<Bytes>> FaultInjectingFileSystem::read_file(const std::string& name,
                                                                 std::size_t max_byte_count) {
  wait_while_fault(InjectedDiskFault::kReadStall);
  return target_->read_file(name, max_byte_count);
}

Result<> FaultInjectingFileSystem::write_file(const std::string& name, ByteView contents) {
  pending_contents_.assign(contents.begin(), contents.end());
  return check_fault(name);
}

Result<> FaultInjectingFileSystem::sync_file(const std::string& name) {
  CURLEW_RETURN_IF_ERROR(begin_sync(name));
  CURLEW_RETURN_IF_ERROR(target_->write_file(name, pending_contents_));
  return target_->sync_file(name);
}

Result<> FaultInjectingFileSystem::rename_file(const std::string& old_name,
                                               const std::string& new_name) {
  CURLEW_RETURN_IF_ERROR(check_fault(old_name));
  pending_renames_.emplace_back(old_name, new_name);
  return {};
}

Result<> FaultInjectingFileSystem::sync_directory() {
  CURLEW_RETURN_IF_ERROR(begin_sync("."));
  return target_->sync_directory();
}

Result<> FaultInjectingFileSystem::reserve_file(const std::string& name, std::size_t byte_count) {
  wait_while_fault(InjectedDiskFault::kStall);
  // An existing file needs no space.
  if (fault_file_.read_faults().disk_fault != InjectedDiskFault::kFull ||
      !target_->read_file(name, 0).value_or(std::nullopt)) {
    CURLEW_RETURN_IF_ERROR(check_fault(name));
  }
  return target_->reserve_file(name, byte_count);
}

Result<> FaultInjectingFileSystem::overwrite_reserved_file(std::size_t offset, ByteView contents) {
  wait_while_fault(InjectedDiskFault::kStall);
  if (fault_file_.read_faults().disk_fault != InjectedDiskFault::kFull) {
    CURLEW_RETURN_IF_ERROR(check_fault("the reserved file"));
  }
  return target_->overwrite_reserved_file(offset, contents);
}

Result<> FaultInjectingFileSystem::check_fault(const std::string& name) {
  const InjectedDiskFault fault = fault_file_.read_faults().disk_fault;
  if (fault != InjectedDiskFault::kFull && fault != InjectedDiskFault::kError) {
    return {};
  }
  errno = fault == InjectedDiskFault::kFull ? ENOSPC : EIO;
  return make_errno_failure("injected fault on {}", name);
}

void FaultInjectingFileSystem::wait_while_fault(InjectedDiskFault fault) {
  while (fault_file_.read_faults().disk_fault == fault) {
    std::this_thread::sleep_for(kStallPollInterval);
  }
}

Result<> FaultInjectingFileSystem::begin_sync(const std::string& name) {
  wait_while_fault(InjectedDiskFault::kStall);
  CURLEW_RETURN_IF_ERROR(check_fault(name));
  for (const auto& [old_name, new_name] : std::exchange(pending_renames_, {})) {
    CURLEW_RETURN_IF_ERROR(target_->rename_file(old_name, new_name));
  }
  return {};
}

}  // namespace curlew
