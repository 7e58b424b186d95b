#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "daemon/client_transport.h"
#include "daemon/hardware_clock.h"
#include "platform/machine.h"
#include "platform/posix_file_system.h"

namespace curlew {

/// The parts of the machine that a program which embeds the daemon can replace. Only the daemon's
/// event loop calls it.
class DaemonPlatform {
 public:
  virtual ~DaemonPlatform() = default;

  [[nodiscard]] virtual Result<std::string> get_machine_id() { return read_machine_id(); }

  /// Returns the total time that this boot has spent suspended.
  [[nodiscard]] virtual Duration get_suspended_duration() { return read_suspended_duration(); }

  /// Returns the file system of the calibration files.
  [[nodiscard]] virtual std::unique_ptr<FileSystem> open_state_directory(
      const std::filesystem::path& directory) {
    // A calibration has the digests of the keys, against which a weak one could be guessed.
    return std::make_unique<PosixFileSystem>(directory, kPrivateFileMode);
  }

  [[nodiscard]] virtual Result<std::unique_ptr<ClientTransport>> open_transport(
      const SocketAddress& server_address, const TransportClocks& clocks,
      const TransportOptions& options) {
    return open_kernel_transport(server_address, clocks, options);
  }

  /// A worker thread calls the result.
  [[nodiscard]] virtual std::unique_ptr<HardwareClock> open_hardware_clock(
      const PhcPaths& paths, const TransportClocks& clocks) {
    return open_kernel_clock(paths, clocks);
  }
};

}  // namespace curlew
