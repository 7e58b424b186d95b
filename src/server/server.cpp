#include "server/server.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "server/server_worker.h"

namespace curlew {
namespace {

// Queue capacity of one listen address. The kernel charges 0.8 to 4 KiB for a request, depending on
// the driver, so this holds at least 8,000 simultaneous requests.
constexpr std::size_t kQueueCapacityBytes = std::size_t{32} << 20;
// Four times the documented 262,144 clients, because buckets fill unevenly. The table takes 27 MiB.
constexpr std::size_t kInterleavedEntryCount = std::size_t{1} << 20;

}  // namespace

NtpServer::NtpServer() : stop_event_(eventfd(0, EFD_CLOEXEC)) {}

NtpServer::~NtpServer() { eventfd_write(stop_event_.get(), 1); }

Result<std::unique_ptr<NtpServer>> NtpServer::start_serving(
    const NtpServerSettings& settings, const ReferenceClockFactory& make_reference) {
  auto interleaved_table = std::make_unique<InterleavedTable>(kInterleavedEntryCount);
  const auto make_handler = [&, table = interleaved_table.get()] {
    return std::make_unique<NtpRequestHandler>(settings, make_reference(), table);
  };
  return start_workers(settings, make_handler, std::move(interleaved_table));
}

Result<std::unique_ptr<NtpServer>> NtpServer::start_with_handlers(
    const NtpServerSettings& settings, const RequestHandlerFactory& make_handler) {
  return start_workers(settings, make_handler, nullptr);
}

Result<std::unique_ptr<NtpServer>> NtpServer::start_workers(
    const NtpServerSettings& settings, const RequestHandlerFactory& make_handler,
    std::unique_ptr<InterleavedTable> interleaved_table) {
  if (settings.thread_count == 0) {
    return make_input_error("thread_count must be positive");
  }
  std::unique_ptr<NtpServer> server(new NtpServer);
  if (!server->stop_event_.is_open()) {
    return make_errno_failure("cannot create an eventfd");
  }
  server->interleaved_table_ = std::move(interleaved_table);
  while (server->workers_.size() < settings.thread_count) {
    server->workers_.push_back(std::make_unique<ServerWorker>(make_handler()));
  }
  for (const SocketAddress& address : settings.listen_addresses) {
    CURLEW_RETURN_IF_ERROR(server->open_sockets(address, settings));
  }
  for (const auto& worker : server->workers_) {
    server->threads_.emplace_back(&ServerWorker::serve_requests, worker.get(),
                                  server->stop_event_.get());
  }
  return server;
}

void NtpServer::replace_keys(const NtpServerSettings& settings,
                             const ReferenceClockFactory& make_reference) {
  for (const auto& worker : workers_) {
    worker->replace_handler(
        std::make_shared<NtpRequestHandler>(settings, make_reference(), interleaved_table_.get()));
  }
}

ServerStatistics NtpServer::get_statistics() const {
  ServerStatistics total;
  for (const auto& worker : workers_) {
    worker->add_statistics(total);
  }
  return total;
}

Result<> NtpServer::open_sockets(const SocketAddress& address, const NtpServerSettings& settings) {
  const UdpSocketOptions options{.use_kernel_timestamps = true,
                                 .receive_buffer_size = settings.socket_buffer_size,
                                 .send_buffer_size = settings.socket_buffer_size,
                                 .forbid_fragmentation = true,
                                 .dscp = settings.dscp};
  CURLEW_ASSIGN_OR_RETURN(UdpSocket first_socket, UdpSocket::open_bound_socket(address, options));
  addresses_.push_back(first_socket.get_local_address());

  // net.core.rmem_max and wmem_max limit each socket of an unprivileged process, but not their
  // number. A reply occupies the send buffer while it waits for the link or for a neighbor's
  // address.
  const std::size_t capacity_per_round =
      workers_.size() *
      std::min(first_socket.get_receive_buffer_size(), first_socket.get_send_buffer_size());
  const std::size_t round_count =
      (kQueueCapacityBytes + capacity_per_round - 1) / capacity_per_round;
  for (std::size_t index = 1; index < round_count * workers_.size(); ++index) {
    CURLEW_ASSIGN_OR_RETURN(UdpSocket socket, first_socket.share_address(options));
    workers_[index % workers_.size()]->add_socket(std::move(socket));
  }
  workers_.front()->add_socket(std::move(first_socket));
  return {};
}

}  // namespace curlew
