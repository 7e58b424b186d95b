#pragma once

#include <memory>
#include <thread>
#include <vector>

#include "common/result.h"
#include "platform/file_descriptor.h"
#include "server/request_handler.h"
#include "server/server_settings.h"

namespace curlew {

class ServerWorker;

/// An NTP server that answers on its own threads until it is destroyed.
class NtpServer {
 public:
  /// Returns once every address is bound. Calls `make_reference` once for each thread.
  [[nodiscard]] static Result<std::unique_ptr<NtpServer>> start_serving(
      const NtpServerSettings& settings, const ReferenceClockFactory& make_reference);

  /// Serves through the caller's handlers, one for each thread, and without interleaved mode.
  [[nodiscard]] static Result<std::unique_ptr<NtpServer>> start_with_handlers(
      const NtpServerSettings& settings, const RequestHandlerFactory& make_handler);

  ~NtpServer();

  /// Returns the listen addresses with the ports that were bound.
  [[nodiscard]] const std::vector<SocketAddress>& get_addresses() const { return addresses_; }

  /// Applies `settings.keys` to a server from start_serving(), without the loss of a request.
  void replace_keys(const NtpServerSettings& settings, const ReferenceClockFactory& make_reference);

  /// Thread-safe.
  [[nodiscard]] ServerStatistics get_statistics() const;

 private:
  NtpServer();

  [[nodiscard]] static Result<std::unique_ptr<NtpServer>> start_workers(
      const NtpServerSettings& settings, const RequestHandlerFactory& make_handler,
      std::unique_ptr<InterleavedTable> interleaved_table);
  [[nodiscard]] Result<> open_sockets(const SocketAddress& address,
                                      const NtpServerSettings& settings);

  std::vector<SocketAddress> addresses_;
  FileDescriptor stop_event_;
  std::unique_ptr<InterleavedTable> interleaved_table_;
  std::vector<std::unique_ptr<ServerWorker>> workers_;
  // Declared last, so that the threads are joined before their state is destroyed.
  std::vector<std::jthread> threads_;
};

}  // namespace curlew
