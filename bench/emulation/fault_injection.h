#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <utility>
#include <vector>

#include "client/read_only_mapping.h"
#include "common/file_system.h"
#include "common/units.h"

namespace curlew {

enum class InjectedDiskFault : char {
  kNone = '0',
  kFull = 'f',
  kError = 'e',
  kStall = 's',
  kReadStall = 'r',
};

struct InjectedFaults {
  InjectedDiskFault disk_fault = InjectedDiskFault::kNone;
  /// Total time for which the simulated machine has been suspended.
  Duration suspended_duration{};
};

/// A file through which tests and the live bench inject faults into a running daemon. It holds one
/// InjectedDiskFault character, optionally followed by a space and the suspended nanoseconds. Its
/// writer overwrites it in place: the file is mapped, so a truncation can raise SIGBUS. Not
/// thread-safe.
class FaultFile {
 public:
  explicit FaultFile(std::filesystem::path path) : path_(std::move(path)) {}

  /// A missing or empty file means no fault.
  [[nodiscard]] InjectedFaults read_faults();

 private:
  std::filesystem::path path_;
  ReadOnlyMapping mapping_;
  /// The contents from which `faults_` was parsed.
  std::array<char, 32> text_{};
  InjectedFaults faults_;
};

/// Applies the disk fault of a FaultFile. Holds each change in memory until it is synced,
/// so that SIGKILL loses what a power loss may lose.
class FaultInjectingFileSystem final : public FileSystem {
 public:
  FaultInjectingFileSystem(std::unique_ptr<FileSystem> target, std::filesystem::path fault_path)
      : target_(std::move(target)), fault_file_(std::move(fault_path)) {}

  /// Returns synced contents only.
  Result<std::optional<Bytes>> read_file(const std::string& name,
                                         std::size_t max_byte_count) override;
  Result<> write_file(const std::string& name, ByteView contents) override;
  Result<> sync_file(const std::string& name) override;
  Result<> rename_file(const std::string& old_name, const std::string& new_name) override;
  Result<> sync_directory() override;
  Result<> reserve_file(const std::string& name, std::size_t byte_count) override;
  Result<> overwrite_reserved_file(std::size_t offset, ByteView contents) override;

 private:
  [[nodiscard]] Result<> check_fault(const std::string& name);
  void wait_while_fault(InjectedDiskFault fault);
  /// Blocks during a stall, and then applies the pending renames.
  [[nodiscard]] Result<> begin_sync(const std::string& name);

  std::unique_ptr<FileSystem> target_;
  FaultFile fault_file_;
  Bytes pending_contents_;
  std::vector<std::pair<std::string, std::string>> pending_renames_;
};

}  // namespace curlew
